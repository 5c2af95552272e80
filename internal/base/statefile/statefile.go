// Package statefile keeps a value in a JSON file, which a kill or a power cut leaves either as it was or wholly new.
// A Log does the same for each of a series of values. Checksums show any later damage.
package statefile

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// File is where a T is kept. With an empty Path it keeps nothing. Only one goroutine may save it at a time.
type File[T any] struct {
	Path    string
	Version int // of T's format. Adding a field does not change it
}

type content struct {
	Version int `json:"version"`
	// Checksum is of State's bytes. It is nil in the files of releases that wrote none, and those skip it.
	Checksum *string         `json:"sha256"`
	State    json.RawMessage `json:"state"`
}

func checksum(state []byte) string { return fmt.Sprintf("%x", sha256.Sum256(state)) }

// Load returns the zero T if there is no file.
func (f File[T]) Load() (value T, _ error) {
	text, err := os.ReadFile(f.Path)
	if f.Path == "" || errors.Is(err, fs.ErrNotExist) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	var stored content
	if err = json.Unmarshal(text, &stored); stored.Version > f.Version {
		return value, fmt.Errorf("%s has format %d, and this release reads up to %d", f.Path, stored.Version, f.Version)
	} else if err == nil && stored.Checksum != nil && *stored.Checksum != checksum(stored.State) {
		err = errors.New("it does not match its checksum")
	} else if err == nil {
		err = json.Unmarshal(stored.State, &value)
	}
	if err != nil {
		return value, fmt.Errorf("%s is damaged: %w", f.Path, err)
	}
	return value, nil
}

// Save returns once the value is on disk.
func (f File[T]) Save(value T) error {
	if f.Path == "" {
		return nil
	}
	state, err := json.Marshal(value)
	if err != nil {
		return err
	}
	text, err := json.Marshal(content{f.Version, new(checksum(state)), state})
	if err != nil {
		return err
	}
	return replace(f.Path, append(text, '\n'))
}

// replace returns once a file has the text on disk. Until then a power cut leaves it as it was.
func replace(path string, text []byte) error {
	draft := path + ".new"
	defer os.Remove(draft)
	if err := write(draft, os.O_CREATE|os.O_TRUNC, text); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func write(path string, flags int, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// MakeDirectory makes one for state files, unless it is there.
func MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
