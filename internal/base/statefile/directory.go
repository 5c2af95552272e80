package statefile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Directory holds one process's state files. Two processes in one would overwrite what the other has confirmed.
type Directory struct {
	Path string
	lock *os.File
}

// ErrInUse says that another process has locked a directory.
var ErrInUse = errors.New("another node is using")

// Lock makes a directory this process's own until Close. It writes nothing in one that is there.
func Lock(path string) (*Directory, error) {
	if err := MakeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := os.Open(path) // which also works on a disk that is read-only
	if err != nil {
		return nil, err
	}
	if errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		lock.Close()
		return nil, fmt.Errorf("%w %s; give each its own", ErrInUse, path)
	}
	return &Directory{path, lock}, nil
}

// Close gives the directory up.
func (d *Directory) Close() { d.lock.Close() }

// Claim locks the first of the directories NAME, NAME+2, NAME+3 and so on that is not in use, and is either new or has one of the marks.
// So owners that share a name and no mark never see each other's files.
func Claim(parent, name string, marks []string) (*Directory, error) {
	for number := 1; ; number++ {
		path := filepath.Join(parent, name)
		if number > 1 {
			path += fmt.Sprint("+", number)
		}
		d, err := Lock(path)
		if errors.Is(err, ErrInUse) {
			continue
		} else if err != nil {
			return nil, err
		}
		found, err := marksIn(path).Load()
		switch {
		case err != nil:
			err = fmt.Errorf("%w; if that directory is this node's, delete the file", err)
		case found == nil:
			err = marksIn(path).Save(marks)
		case !overlap(found, marks):
			d.Close()
			continue
		case !slices.Equal(found, marks):
			_ = marksIn(path).Save(marks) // on a full disk the old marks still find it, and the next start tries again
		}
		if err != nil {
			d.Close()
			return nil, err
		}
		return d, nil
	}
}

// Marked returns every directory that was claimed with one of the marks, under any name and whether or not it is in use.
func Marked(parent string, marks []string) (paths []string, _ error) {
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name())
		if found, err := marksIn(path).Load(); err == nil && overlap(found, marks) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(mark string) bool { return slices.Contains(b, mark) })
}

func marksIn(directory string) File[[]string] {
	return File[[]string]{Path: filepath.Join(directory, "owner.json"), Version: 1}
}
