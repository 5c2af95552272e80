//go:build e2e && linux

package hls

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/packager/bucket"
	"spillway.example/spillway/internal/packager/hlstest"
)

const storeAddress, accessKey, secretKey = "127.0.0.1:8333", "recorder", "a-secret-of-the-test"

const storeEnvironment = "export AWS_ENDPOINT_URL_S3=http://" + storeAddress + " AWS_ACCESS_KEY_ID=" + accessKey + " AWS_SECRET_ACCESS_KEY=" + secretKey

// startStore runs SeaweedFS on a directory, and returns once it has the bucket "recordings". The test must have a network of its own.
func startStore(t *testing.T, dir string) (stop func()) {
	config := filepath.Join(dir, "s3.json")
	testkit.Must(0, os.WriteFile(config, []byte(`{"identities":[{"name":"recorder","credentials":[{"accessKey":"`+accessKey+`","secretKey":"`+secretKey+`"}],"actions":["Admin"]}]}`), 0o600))
	// It keeps its sockets in /tmp, named only by their ports, and would talk to another test's store through those. So its directory becomes its /tmp.
	weed := exec.Command("sh", "-ec", `exec 3<"$(command -v weed)"; mount --bind "$0" /tmp; cd /tmp; TMPDIR=/tmp exec /proc/self/fd/3 "$@"`, dir,
		"server", "-dir", "/tmp", "-ip", "127.0.0.1", "-s3", "-s3.config", "/tmp/s3.json", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=20", "-volume.minFreeSpace=0")
	weed.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Unshareflags: syscall.CLONE_NEWNS}
	runtime.LockOSThread() // that signal comes when the thread ends
	testkit.Must(0, weed.Start())
	stop = sync.OnceFunc(func() {
		_ = weed.Process.Kill()
		_ = weed.Wait()
	})
	t.Cleanup(stop)
	client := testkit.Must(minio.New(storeAddress, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1}))
	testkit.Eventually(t, patience, "the store has its bucket", func() bool {
		_ = client.MakeBucket(t.Context(), "recordings", minio.MakeBucketOptions{})
		found, _ := client.BucketExists(t.Context(), "recordings")
		return found
	})
	return stop
}

func TestARecordingReachesItsBucketThroughAnOutageOfTheStore(t *testing.T) {
	if t.Parallel(); !testkit.OwnNetwork(t, storeEnvironment) {
		return
	}
	const location = "s3://recordings/season 2030/é+"
	dir, storeDir, ready := t.TempDir(), t.TempDir(), make(chan webhook.Payload, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event webhook.Payload
		if json.NewDecoder(r.Body).Decode(&event) == nil && event.Type == webhook.RecordingReady {
			ready <- event
		}
	}))
	defer receiver.Close()
	stopStore := startStore(t, storeDir)
	fleet := startFleet(t, launch.Config{Packagers: 1, StateDir: dir, Webhook: receiver.URL}, func(fleet *launch.Fleet) {
		fleet.Node("packager-1").Argv = append(fleet.Node("packager-1").Argv, "--record", location)
	})
	packager := fleet.Node("packager-1")
	var mu sync.Mutex
	var sent []byte
	sender := send(t, fleet, func(_ string, _ int, units [][]byte) {
		mu.Lock()
		defer mu.Unlock()
		for _, unit := range units {
			sent = append(append(sent, 0, 0, 0, 1), unit...)
		}
	})
	export := func(name string) ([]byte, error) {
		return exec.Command(binary, "export", "--record", location, "cup/game", filepath.Join(dir, name)).CombinedOutput()
	}
	testkit.Eventually(t, patience, "the bucket has a part", func() bool { _, err := export("part.mp4"); return err == nil })

	stopStore()
	testkit.Eventually(t, patience, "the packager warns", func() bool {
		return metric("spillway_recording_failing", packager) == 1 && metric("spillway_recording_spooled_bytes", packager) > 0
	})
	if said, err := export("none.mp4"); err == nil || !strings.Contains(string(said), "connection refused") {
		t.Errorf("while the store is down, export says %s", said)
	}
	sender.Close()
	var spooled hlstest.Playlist
	testkit.Eventually(t, patience, "the spool has the end", func() bool {
		text, _ := os.ReadFile(testkit.Must(filepath.Glob(filepath.Join(dir, "packager-1/spool-*/cup/game/video0.m3u8")))[0])
		if ended := strings.Contains(string(text), "#EXT-X-ENDLIST"); !ended {
			return false
		}
		spooled = hlstest.Parse(string(text))
		return true
	})
	kill(t, packager)
	testkit.Must(0, packager.Start())
	startStore(t, storeDir)
	var event webhook.Payload
	select {
	case event = <-ready:
	case <-time.After(2 * patience):
		t.Fatal("no webhook says that the recording is whole")
	}
	if got := event.Data.Recording; got.Location != location+"/cup/game/" || got.Holes != 0 || event.Data.Stream != "game" {
		t.Errorf("the event is %+v with %+v", event, got)
	}

	testkit.Must(export("whole.mp4"))
	mu.Lock()
	defer mu.Unlock()
	all, found := slicesOf(sent), slicesOf(ffmpeg(t, "-i %s -an -c copy -f h264 -", filepath.Join(dir, "whole.mp4")))
	first := slices.Index(all, found[0]) // the sender began before it was connected, and may have coded more as it left
	if first < 0 || !slices.Equal(all[first:first+len(found)], found) {
		t.Errorf("the export has %d of %d frames, from number %d", len(found), len(all), first)
	}

	var confirmed hlstest.Decoder
	store := testkit.Must(bucket.Open(location))
	for _, segment := range spooled.Segments {
		confirmed.Play(t, testkit.Must(store.Get(t.Context(), "cup/game/"+segment.URI)))
	}
	if len(confirmed.Frames) != len(found) {
		t.Errorf("the packager had confirmed %d frames, and the export has %d", len(confirmed.Frames), len(found))
	}

	// A packager without a spool replays it from the bucket.
	kill(t, packager)
	testkit.Must(0, os.RemoveAll(testkit.Must(filepath.Glob(filepath.Join(dir, "packager-1/spool-*")))[0]))
	testkit.Must(0, packager.Start())
	base, token := packager.HTTP+"/hls/cup/game/", "token="+fleet.ViewToken
	var index []byte
	testkit.Eventually(t, patience, "it offers the replay", func() (offered bool) {
		status, text := get(base + "recording.m3u8?" + token)
		index = text
		return status == http.StatusOK
	})
	var replayed hlstest.Decoder
	_, playlist := get(base + hlstest.Address(string(index), "recorded-video0.m3u8") + "&" + token)
	for _, segment := range hlstest.Parse(string(playlist)).Segments {
		_, data := get(base + segment.URI)
		replayed.Play(t, data)
	}
	if _, list := get(packager.HTTP + "/hls/cup/recordings?" + token); len(replayed.Frames) < len(found) || !strings.Contains(string(list), `["game"]`) {
		t.Errorf("the replay has %d of %d frames, and the list is %s", len(replayed.Frames), len(found), list)
	}
}
