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
		found, err := d.marks().Load()
		if err == nil && found != nil && !slices.ContainsFunc(found, func(mark string) bool { return slices.Contains(marks, mark) }) {
			d.Close()
			continue
		}
		if err == nil && !slices.Equal(found, marks) {
			err = d.marks().Save(marks)
		}
		if err != nil {
			d.Close()
			return nil, err
		}
		return d, nil
	}
}

func (d *Directory) marks() File[[]string] {
	return File[[]string]{Path: filepath.Join(d.Path, "owner.json"), Version: 1}
}
