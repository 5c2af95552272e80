package record

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Write stores the record as gzipped JSON, which zcat and jq can read.
func (r *Record) Write(w io.Writer) error {
	packed := gzip.NewWriter(w)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close())
}

// Size returns how many bytes Write stores.
func (r *Record) Size() int {
	var file bytes.Buffer
	_ = r.Write(&file) // a buffer takes everything, and a record holds only what JSON can
	return file.Len()
}

// Read reads what Write wrote.
func Read(r io.Reader) (*Record, error) {
	packed, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(packed)
	decoder.DisallowUnknownFields()
	var record Record
	if err := decoder.Decode(&record); err != nil {
		return nil, err
	}
	// Only the end of the file shows gzip's checksum.
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, errors.New("more follows the record"))
	}
	return &record, nil
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.Write(file), file.Close())
}

// Load reads the parts of one run from their files and merges them.
func Load(paths ...string) (*Record, error) {
	records := make([]*Record, len(paths))
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		reading.Go(func() (err error) {
			records[i], err = loadFile(path)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	merged := &Record{}
	sources := map[string]string{}
	for i, path := range paths {
		next := records[i]
		if i == 0 {
			merged.Start = next.Start
		}
		if !next.Start.Equal(merged.Start) {
			return nil, fmt.Errorf("%s and %s are from different runs: they start at %v and %v; give every part the same --start", paths[0], path, merged.Start, next.Start)
		}
		for _, part := range next.Parts {
			if earlier, repeated := sources[part.Name]; repeated {
				return nil, fmt.Errorf("%s and %s both hold the part %q", earlier, path, part.Name)
			}
			sources[part.Name] = path
		}
		merged.Merge(next)
	}
	return merged, nil
}

func loadFile(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole lab record: %w", path, err)
	}
	return record, nil
}
