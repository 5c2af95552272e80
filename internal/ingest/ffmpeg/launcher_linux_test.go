package ffmpeg

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

// A lease on a file makes others wait to open it, as a disk that hangs would, until the kernel takes the lease away after 45 s.
func TestAProgramThatCannotBeOpenedYetHoldsUpNobody(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ffmpeg")
	testkit.Must(0, os.WriteFile(path, []byte("#!/bin/sh\n"), 0o700))
	held := testkit.Must(os.Open(path))
	defer held.Close()
	if _, err := unix.FcntlInt(held.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("this file system has no leases:", err)
	}
	converter := NewConverter(Program(path), OpusToAAC(), func(int, feed.Packet) {}, slog.New(slog.DiscardHandler))
	defer converter.Close()
	converter.Write(feed.Packet{Data: []byte{0xf8, 0xff, 0xfe}})
	if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil || converter.child == nil {
		file.Close()
		t.Error("the converter has waited until the program could be opened, or has started nothing")
	}
}
