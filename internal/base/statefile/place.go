package statefile

import (
	"errors"
	"os"
	"path/filepath"
)

// Place is the directory from which a file was read.
type Place struct {
	path      string
	directory os.FileInfo
}

// PlaceOf returns the Place that a file has now.
func PlaceOf(file string) (Place, error) {
	directory, err := os.Stat(filepath.Dir(file))
	return Place{filepath.Dir(file), directory}, err
}

var errOtherDirectory = errors.New("the state directory has been unmounted or replaced; put it back, or restart the node")

// Write runs a write, and fails if that has not gone where the next start will look, as under a bare mount point.
func (p Place) Write(write func() error) error {
	if !p.holds() {
		return errOtherDirectory
	}
	err := write()
	if err == nil && !p.holds() {
		return errOtherDirectory
	}
	return err
}

func (p Place) holds() bool {
	directory, err := os.Stat(p.path)
	return err == nil && os.SameFile(directory, p.directory)
}
