package messages

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

func onDisk(t *testing.T, test func(t *testing.T, directory string)) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		mono.Restart()
		test(t, directory)
	})
}

func open(directory string) *disk {
	return testkit.Must(openDisk(directory, new(timed.Store), slog.New(slog.DiscardHandler)))
}

func start(t *testing.T, directory string) *disk {
	d := open(directory)
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go d.run(ctx)
	return d
}

func (d *disk) post(serial uint64, text string) {
	d.store.Merge(timed.CopyOf(game, timed.Message{Serial: serial, Text: text}), false)
	d.save(diskWait)
}

// expectAfterACrash checks what a process would find that started now.
func expectAfterACrash(t *testing.T, directory string, want ...string) {
	t.Helper()
	var got []string
	for _, entry := range open(directory).store.Log(game) {
		got = append(got, entry.Text)
	}
	if !slices.Equal(got, want) {
		t.Errorf("it has %q, not %q", got, want)
	}
}

func TestTheFileOfRelease071Opens(t *testing.T) {
	onDisk(t, func(t *testing.T, directory string) {
		testkit.Must(0, os.WriteFile(filepath.Join(directory, formerName), testkit.Must(os.ReadFile("testdata/messages-0.7.1.json")), 0o600))
		time.Sleep(timed.Life / 2)
		expectAfterACrash(t, directory, "1:0")
		start(t, directory).post(1<<62, "2:0")
		expectAfterACrash(t, directory, "1:0", "2:0")
	})
}

func TestMessagesOfAnEarlierMatchDoNotComeBackFromDisk(t *testing.T) {
	onDisk(t, func(t *testing.T, directory string) {
		d := start(t, directory)
		d.post(1, "3:2")
		time.Sleep(timed.Life - time.Second)
		expectAfterACrash(t, directory, "3:2")
		time.Sleep(2 * time.Second)
		expectAfterACrash(t, directory)
		d.post(2, "0:0")
		expectAfterACrash(t, directory, "0:0")
	})
}

func TestTheFileStaysInProportionToWhatIsKept(t *testing.T) {
	onDisk(t, func(t *testing.T, directory string) {
		d, text := start(t, directory), strings.Repeat("x", timed.MaxTextBytes)
		const posts, atOnce = 5000, 100
		for serial := uint64(1); serial <= posts; serial++ {
			posted := timed.CopyOf(game, timed.Message{Serial: serial, Text: text})
			posted.Delivered = serial
			if d.store.Merge(posted, false); serial%atOnce == 0 {
				d.save(diskWait)
			}
		}
		size, log := testkit.Must(os.Stat(filepath.Join(directory, logName))).Size(), open(directory).store.Log(game)
		if size > 2*spareBytes || len(log) != timed.KeysKept || log.Latest().Serial != posts {
			t.Errorf("a file of %d bytes has %d messages, up to %d", size, len(log), log.Latest().Serial)
		}
	})
}

func TestADamagedFileOrAFailedWriteStopsNoLaterMessage(t *testing.T) {
	onDisk(t, func(t *testing.T, directory string) {
		path := filepath.Join(directory, logName)
		testkit.Must(0, os.WriteFile(path, []byte("damaged\n"), 0o600))
		d := start(t, directory)
		testkit.Must(0, os.Mkdir(path, 0o700))
		if d.post(1, "1:0"); d.problem() == nil {
			t.Error("the failure is not reported")
		}
		testkit.Must(0, os.Remove(path))
		d.post(2, "2:0")
		expectAfterACrash(t, directory, "1:0", "2:0")
	})
}
