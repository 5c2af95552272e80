package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
)

// Log is a file of JSON values, one a line behind its checksum. The first is the version of the others' format.
// Only one goroutine may use it at a time.
type Log struct {
	path       string
	version    int
	place      Place
	size       int
	appendable bool
}

// NewLog returns a Log without reading its file, so its first write must be a Replace.
func NewLog(path string, version int) (*Log, error) {
	place, err := PlaceOf(path)
	if err != nil {
		return nil, err
	}
	return &Log{path: path, version: version, place: place}, nil
}

// OpenLog returns a Log's values, of which there are none without a file. It leaves out a last line that a power cut has torn.
func OpenLog(path string, version int) (_ *Log, values []json.RawMessage, err error) {
	l, err := NewLog(path, version)
	if err != nil {
		return nil, nil, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	for line := range bytes.Lines(text) {
		_, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		if bytes.Equal(line, lineOf(value)) {
			values, l.size = append(values, value), l.size+len(line)
		} else if len(values) < 2 || l.size+len(line) < len(text) || !torn(line) { // Replace writes two lines, and tears neither
			return nil, nil, fmt.Errorf("%s is damaged: line %d does not match its checksum", path, len(values)+1)
		}
	}
	var stored int
	if len(values) < 2 || json.Unmarshal(values[0], &stored) != nil {
		return nil, nil, fmt.Errorf("%s is damaged: it lacks its first lines", path)
	} else if stored > version {
		return nil, nil, fmt.Errorf("%s has format %d, and this release reads up to %d", path, stored, version)
	}
	l.appendable = l.size == len(text)
	return l, values[1:], nil
}

// WholeValues returns those of a Log's values that match their checksums, however damaged the file is.
func WholeValues(path string, version int) (values []json.RawMessage, _ error) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		_, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		var stored int
		switch {
		case !bytes.Equal(line, lineOf(value)):
		case json.Unmarshal(value, &stored) != nil:
			values = append(values, value)
		case stored > version:
			return nil, fmt.Errorf("%s has format %d, and this release reads up to %d", path, stored, version)
		}
	}
	return values, err
}

func lineOf(value []byte) []byte {
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(value), value)
}

// torn reports whether a line lacks its end, or has blocks that were never written.
func torn(line []byte) bool { return line[len(line)-1] != '\n' || bytes.IndexByte(line, 0) >= 0 }

// Size returns the file's length in bytes.
func (l *Log) Size() int { return l.size }

// Appendable reports whether the file is there and ends in a whole line. Otherwise the next write must be a Replace.
func (l *Log) Appendable() bool {
	info, err := os.Stat(l.path)
	return l.appendable && err == nil && info.Size() == int64(l.size)
}

// Append returns once one more value is on disk.
func (l *Log) Append(value any) error {
	return l.put(value, func(line []byte) error {
		l.size += len(line)
		return write(l.path, os.O_APPEND, line)
	})
}

// Replace returns once the value is on disk in place of all others.
func (l *Log) Replace(value any) error {
	return l.put(value, func(line []byte) error {
		text := append(lineOf(fmt.Append(nil, l.version)), line...)
		l.size = len(text)
		return replace(l.path, text)
	})
}

func (l *Log) put(value any, store func(line []byte) error) error {
	text, err := json.Marshal(value)
	if err == nil {
		err = l.place.Write(func() error { return store(lineOf(text)) })
	}
	l.appendable = err == nil
	return err
}
