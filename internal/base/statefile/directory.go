package statefile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// Owner is what a directory is recognised by.
type Owner struct {
	Name string
	// Marks are shared by a group of owners. So is Source, if set, which says where the marks come from, and outlasts them.
	// Owners with none of these in common never see each other's files.
	Marks  []string
	Source string
	// Seat, if set, tells an owner from the others of its group, and stays the same under another Name.
	Seat string
}

// Claim locks the owner's directory, which is one of NAME, NAME+2, NAME+3 and so on.
// That is the best of its group's that is not in use, renamed if it had another name, or else a new one.
func Claim(parent string, owner Owner) (*Directory, error) {
	if err := MakeDirectory(parent); err != nil {
		return nil, err
	}
	candidates, err := owner.candidates(parent)
	if err != nil {
		return nil, err
	}
	for _, c := range candidates {
		d, err := Lock(c.path)
		if errors.Is(err, ErrInUse) {
			continue
		} else if err != nil {
			return nil, err
		}
		if now, _ := marksIn(c.path).Load(); !slices.Equal(now, c.marks) { // another owner has had it meanwhile
			d.Close()
			continue
		}
		if !c.named {
			err = d.rename(owner.unusedPath(parent))
		}
		if err == nil && !slices.Equal(c.marks, owner.stored()) {
			// On a full disk the old marks still find it, and the next start tries again.
			if saving := marksIn(d.Path).Save(owner.stored()); c.marks == nil {
				err = saving
			}
		}
		if err != nil {
			d.Close()
			return nil, err
		}
		return d, nil
	}
	if err := MakeDirectory(owner.unusedPath(parent)); err != nil { // the next pass finds it
		return nil, err
	}
	return Claim(parent, owner)
}

type candidate struct {
	path  string
	marks []string // nil if it is new
	named bool     // it has the owner's name
	// Of those that are alike in that, the best has one of the Marks, and then the Seat.
	marked, seated bool
}

// candidates returns the directories that may be the owner's, the best first.
func (o Owner) candidates(parent string) (all []candidate, _ error) {
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), "+")
		c := candidate{path: filepath.Join(parent, entry.Name()), named: name == o.Name}
		if c.marks, err = marksIn(c.path).Load(); err != nil && c.named {
			return nil, fmt.Errorf("%w; if that directory is this node's, delete the file", err)
		}
		c.marked, c.seated = overlap(c.marks, o.Marks), slices.Contains(c.marks, o.Seat)
		if ours := c.marked || slices.Contains(c.marks, o.Source); ours && c.seated || c.named && (ours || c.marks == nil) {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int {
		return cmp.Or(trueFirst(a.marks != nil, b.marks != nil), trueFirst(a.named, b.named), trueFirst(a.marked, b.marked), trueFirst(a.seated, b.seated))
	})
	return all, nil
}

func trueFirst(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return -1
	}
	return 1
}

func (o Owner) stored() []string {
	return slices.DeleteFunc(append(slices.Clone(o.Marks), o.Source, o.Seat), func(mark string) bool { return mark == "" })
}

func (o Owner) unusedPath(parent string) string {
	path := filepath.Join(parent, o.Name)
	for number := 2; ; number++ {
		if _, err := os.Lstat(path); err != nil { // any other error shows when it is made
			return path
		}
		path = filepath.Join(parent, fmt.Sprint(o.Name, "+", number))
	}
}

func (d *Directory) rename(path string) error {
	if err := os.Rename(d.Path, path); err != nil {
		return err
	}
	d.Path = path
	return syncDirectory(filepath.Dir(path))
}

// Marked returns every directory of the owner's group, under any name and whether or not it is in use.
func Marked(parent string, owner Owner) (paths []string, _ error) {
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name())
		if found, err := marksIn(path).Load(); err == nil && (overlap(found, owner.Marks) || slices.Contains(found, owner.Source)) {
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
