// Package bucket is a recording.Store on S3, or on anything that speaks its protocol.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	scheme = "s3://"
	// answerWithin gives up on a store that hangs, and transferWithin on one that is too slow for a segment.
	answerWithin, transferWithin = 10 * time.Second, 2 * time.Minute
	// attempts hides a connection that was reset, or one busy server. The callers wait out anything longer.
	attempts = 3
)

var contentTypes = map[string]string{".m3u8": "application/vnd.apple.mpegurl", ".mp4": "video/mp4", ".m4s": "video/mp4"}

// Bucket is the objects under one prefix. It is safe for concurrent use.
type Bucket struct {
	client       *minio.Client
	once         *minio.Client // it repeats no request
	name, prefix string        // the latter is empty, or ends in a slash
}

// Named reports whether a value of --record is meant for Open.
func Named(location string) bool { return strings.HasPrefix(strings.ToLower(location), scheme) }

// Open takes s3://BUCKET/PREFIX, and the rest from the AWS_ variables and the shared credentials file. It makes no request.
func Open(location string) (*Bucket, error) {
	name, prefix, _ := strings.Cut(location[len(scheme):], "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("give s3://BUCKET/PREFIX: %w", err) // it is not quoted, since it may hold a password
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." {
			return nil, errors.New("the prefix must be UTF-8, and have no part that is empty or only one or two dots")
		}
		prefix += "/"
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://store.example.com:9000")
	}
	options := &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: attempts,
	}
	if found, err := options.Creds.GetWithContext(nil); err != nil || found.AccessKeyID == "" {
		return nil, errors.New("the store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put them in ~/.aws/credentials")
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout, options.Transport = answerWithin, transport
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, err
	}
	options.MaxRetries = 1
	once, err := minio.New(endpoint.Host, options)
	return &Bucket{client, once, name, prefix}, err
}

// String returns the bucket's location, which ends in a slash.
func (b *Bucket) String() string { return scheme + b.name + "/" + b.prefix }

// List implements recording.Store.
func (b *Bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, transferWithin)
	defer cancel()
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder}) {
		if object.Err != nil {
			return nil, b.failure(folder, object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix+folder)] = object.Size
	}
	return sizes, b.failure(folder, ctx.Err()) // a list that is cut short just ends
}

// Get implements recording.Store.
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferWithin)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.failure(name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.failure(name, err)
}

// Has implements recording.Store.
func (b *Bucket) Has(ctx context.Context, name string) (bool, error) {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound { // that answer has no body, so it may be a proxy's
		_, err = b.Get(ctx, name)
	} else {
		err = b.failure(name, err)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Put implements recording.Store. The store checks the bytes against their digest.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, transferWithin)
	defer cancel()
	options := minio.PutObjectOptions{ContentType: contentTypes[path.Ext(name)], SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	client := b.client
	if path.Ext(name) == ".journal" {
		client = b.once
	}
	_, err := client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.failure(name, err)
}

// failure says that an object does not exist only if the store has said just that.
// The client makes that code up for any 404 whose body is not the store's XML, such as the page of a proxy that has lost its route.
func (b *Bucket) failure(name string, err error) error {
	if err == nil {
		return nil
	} else if answer := minio.ToErrorResponse(err); answer.Code == minio.NoSuchKey && answer.XMLName.Local != "" {
		err = fs.ErrNotExist
	} else if answer.Code == minio.NoSuchKey {
		err = errors.New("the answer is a 404 that is not the store's")
	}
	return fmt.Errorf("%v%s: %w", b, name, err)
}
