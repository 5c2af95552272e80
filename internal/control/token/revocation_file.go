package token

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileSize holds some 50,000 names, and is little to read every second.
const maxFileSize = 1 << 20

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Doubt is a problem of a file that may well be right. The file is in force as it reads, and a node starts on it.
type Doubt string

func (d Doubt) Error() string { return string(d) }

// IsDoubt reports whether a file's problem is only a Doubt.
func IsDoubt(err error) bool { return errors.As(err, new(Doubt)) }

// reading is a file of revocations at one moment.
type reading struct {
	text     string // in UTF-8, with plain line ends
	modified time.Time
	writing  bool // a program had it open for writing, so more may follow
	mixed    bool // it is in UTF-16, and ends in what reads as a line of UTF-8 too

	entries map[string]bool // those of the good lines, but for open
	// open is a name that ends the text, with no line end. An editor may have saved it so, or a copy may have come no further.
	open       string
	bad, doubt error // the first of each
}

// readContent reads a file of revocations that has just been opened.
func readContent(file *os.File) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("larger than %d bytes", maxFileSize)
	}
	return content, err
}

// decode returns a reading that is yet to be parsed.
func decode(content []byte) (*reading, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	mixed := !strings.HasSuffix(text, "\n") && endsInPlainLine(content)
	return &reading{text: lineEnds.Replace(text), mixed: mixed}, err
}

// endsInPlainLine wants more than one byte in the line, since half of a letter in UTF-16 may be that of a line end.
func endsInPlainLine(content []byte) bool {
	content, ended := bytes.CutSuffix(content, []byte("\n"))
	line := content[bytes.LastIndexAny(content, "\x00\n")+1:]
	return ended && len(line) > 1 && utf8.Valid(line)
}

func (f *reading) parse() {
	f.entries = map[string]bool{}
	lines := strings.Split(f.text, "\n")
	for i, line := range lines {
		entry, open, err := parseEntry(line)
		if IsDoubt(err) {
			f.doubt = cmp.Or(f.doubt, fmt.Errorf("line %d: %w", i+1, err))
		} else if err != nil {
			f.bad = cmp.Or(f.bad, fmt.Errorf("line %d: %w", i+1, err))
		}
		if open && i == len(lines)-1 {
			f.open = entry
		} else if entry != "" {
			f.entries[entry] = true
		}
	}
	const mixed = "it is in UTF-16, and a line in UTF-8 seems to have been added to it; save all of it in one encoding, with a last line end"
	if f.mixed && f.bad != nil {
		f.bad = fmt.Errorf("%w; %s", f.bad, mixed)
	} else if f.mixed {
		f.doubt = Doubt(mixed)
	}
}

func (f *reading) has(entry string) bool { return entry == f.open || f.entries[entry] }

func (f *reading) lastLine() int { return 1 + strings.Count(f.text, "\n") }

// repeats reports whether the file has the entries that it had, and is not still growing.
func (f *reading) repeats(last *reading) bool {
	grew := f.text != last.text && strings.HasPrefix(f.text, last.text)
	return !grew && !f.writing && f.open == last.open && maps.Equal(f.entries, last.entries)
}

// wouldChange reports whether taking the file for complete would add its open name to the entries in force, or drop one of them.
func (f *reading) wouldChange(inForce map[string]bool) bool {
	for entry := range inForce {
		if !f.has(entry) {
			return true
		}
	}
	return f.open != "" && !inForce[f.open]
}

// cutsOneOf reports whether the open name is new, and only the start of one that was in force and that the file now lacks.
func (f *reading) cutsOneOf(before map[string]bool) bool {
	if f.open == "" || before[f.open] {
		return false
	}
	for entry := range before {
		if !f.entries[entry] && strings.HasPrefix(entry, f.open) {
			return true
		}
	}
	return false
}

// runsInto reports whether text was appended to the last line of an earlier reading, so that the one or the other lost its entry.
func (f *reading) runsInto(earlier *reading) bool {
	added, grew := strings.CutPrefix(f.text, earlier.text)
	added, _, _ = strings.Cut(added, "\n")
	if !grew || strings.HasPrefix(added, " ") && earlier.open == "" { // a note has got more words
		return false
	}
	entry, _, _ := parseEntry(added)
	return entry != "" && !f.has(entry) || earlier.open != "" && !f.has(earlier.open)
}
