package recording

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// lockName is a file that no broadcast's folder can be called.
const lockName = ".lock"

// urlScheme also matches a bucket's URL that has been cleaned as a path.
var urlScheme = regexp.MustCompile(`^([a-zA-Z][a-zA-Z0-9+.-]*://|[sS]3:/)`)

// directory is a recorder's claim to the directory of its recordings. It is safe for concurrent use.
type directory struct {
	path     string
	onDiskOf func(fs.FileInfo, string) bool // tests replace it

	stamped atomic.Bool

	mu   sync.Mutex
	lock *os.File    // nil until it has been claimed
	held fs.FileInfo // of the lock
	disk fs.FileInfo // of the lock, or before that of the directory as it was first seen
}

// CheckDirectory refuses a URL, which would otherwise be taken for the name of a local folder.
func CheckDirectory(dir string) error {
	if scheme := urlScheme.FindString(dir); scheme != "" {
		return fmt.Errorf("--record takes a local directory here, and not a URL such as %s...; node and export also take s3://BUCKET/PREFIX", scheme)
	}
	return nil
}

// claim makes sure that the path leads to a directory whose lock the recorder holds. Nothing may be written unless it succeeds.
//
// It makes no lock on another disk than the one that it has known. That is what a mount point looks like while
// its disk is away, and whatever was written there would be hidden once the disk is back.
func (d *directory) claim() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	path := filepath.Join(d.path, lockName)
	if d.disk == nil {
		d.disk = statNearest(d.path)
	} else if found, err := os.Stat(path); err == nil && d.lock != nil && os.SameFile(found, d.held) {
		return nil
	} else if err := d.checkMounted(); err != nil {
		return err
	}
	if err := os.MkdirAll(d.path, 0o750); err != nil {
		return err
	}
	lock, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	held, err := lock.Stat()
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	d.unlock() // a network disk that was mounted again may have the same lock under another identity
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return fmt.Errorf("%s cannot be locked (%w): each packager needs a directory of its own", d.path, err)
	}
	d.lock, d.held, d.disk = lock, held, held
	return nil
}

// checkMounted must be called with the mutex.
func (d *directory) checkMounted() error {
	if d.disk != nil && isAbsent(d.path, lockName) && !d.onDiskOf(d.disk, d.path) {
		return fmt.Errorf("the disk of %s has gone: mount it again, or create %s to record on the disk that is there now", d.path, filepath.Join(d.path, lockName))
	}
	return nil
}

func (d *directory) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlock()
}

func (d *directory) unlock() {
	if d.lock != nil {
		d.lock.Close()
		d.lock = nil
	}
}

// onDiskOf reports whether a path is on the same file system as a file, or would be if it were made.
func onDiskOf(file fs.FileInfo, path string) bool {
	found := statNearest(path)
	return found != nil && found.Sys().(*syscall.Stat_t).Dev == file.Sys().(*syscall.Stat_t).Dev
}

// statNearest describes a path, or the nearest directory above it that exists. It returns nil if the disk does not say.
func statNearest(path string) fs.FileInfo {
	found, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return statNearest(parent)
	}
	return found
}

// isDiskFault tells a disk's trouble, which may pass, from a mistake in the packager's settings.
func isDiskFault(err error) bool {
	return slices.ContainsFunc([]error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.ESTALE, syscall.ENOTCONN},
		func(fault error) bool { return errors.Is(err, fault) })
}
