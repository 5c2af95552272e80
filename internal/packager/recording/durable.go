package recording

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// scratchName is where a file is written before it gets its name.
const scratchName = ".writing"

// create makes a file durable. One that has the name and the bytes already is kept.
func (f *folder) create(name string, data []byte) error {
	switch found, err := os.ReadFile(filepath.Join(f.path, name)); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && bytes.Equal(found, data):
		return f.syncPath(f.path)
	}
	written, err := f.writeScratch(data)
	if err != nil {
		return err
	}
	if err := f.nameScratch(written, filepath.Join(f.path, name)); err != nil {
		return err
	}
	return f.syncPath(f.path)
}

// describeAnew writes the whole of a file that describes the recording, and has the contents changed at the moment at which it gets its name.
func (f *folder) describeAnew(name string, data []byte, changed func()) error {
	written, err := f.writeScratch(data)
	if err != nil {
		return err
	}
	if err := f.reader.change(f.contents, name, func(path string) error {
		changed()
		return f.nameScratch(written, path)
	}); err != nil {
		return err
	}
	return f.syncPath(filepath.Dir(filepath.Join(f.path, name)))
}

// describeMore is describeAnew for a text that goes at an offset in the file, in place of whatever follows there.
func (f *folder) describeMore(name string, offset int64, text []byte, changed func()) error {
	if err := f.reader.change(f.contents, name, func(path string) error {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		if f.contents.files[name].Size() > offset {
			if err := file.Truncate(offset); err != nil {
				return err
			}
		}
		changed()
		_, err = file.Write(text)
		return err
	}); err != nil {
		return err
	}
	return f.syncPath(filepath.Join(f.path, name))
}

// writeScratch writes a file that has no name yet, and waits for the disk.
func (f *folder) writeScratch(data []byte) (fs.FileInfo, error) {
	file, err := os.OpenFile(filepath.Join(f.path, scratchName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return nil, errors.Join(err, file.Truncate(0)) // on a full disk, a journal may need the room
	}
	if err := f.sync(file); err != nil {
		return nil, err
	}
	return file.Stat()
}

// nameScratch gives the file that writeScratch has written its name.
func (f *folder) nameScratch(written fs.FileInfo, path string) error {
	scratch := filepath.Join(f.path, scratchName)
	if file, err := statIfAny(scratch); file == nil || !os.SameFile(file, written) || file.Size() != written.Size() {
		return cmp.Or(err, errChanged)
	}
	return os.Rename(scratch, path)
}

// makeFolders makes the stream's folder and that of its journals, unless they are there.
func (f *folder) makeFolders() error {
	if !isAbsent(f.path, takesFolder) && len(f.contents.journals) > 0 {
		return nil
	}
	broadcast := filepath.Dir(f.path)
	if err := os.MkdirAll(filepath.Join(f.path, takesFolder), 0o750); err != nil {
		return err
	}
	return cmp.Or(f.syncPath(f.path), f.syncPath(broadcast), f.syncPath(filepath.Dir(broadcast)))
}

func (f *folder) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.sync(file)
}

func (f *folder) remove(name string) error {
	if err := os.Remove(filepath.Join(f.path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
