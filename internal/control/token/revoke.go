package token

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// Revoke waits writerPatience for another program to finish writing the file, and looks every writerPoll.
const writerPatience, writerPoll = 2 * time.Second, 20 * time.Millisecond

// Revocation is one holder or token to shut out.
type Revocation struct {
	Text string // a holder's name or a token's fingerprint, and never the token itself
	key  string
}

// ParseRevocation reads a holder's name, a token's fingerprint, a token, or a link that holds one.
// Unlike a line of the file, a name may have nothing around it but double quotes. What is left of a longer text would be somebody else's name.
func ParseRevocation(text string) (Revocation, error) {
	text = strings.TrimSpace(text)
	entry, _, err := parseEntry(text)
	switch name := strings.TrimSpace(cutNote(text)); {
	case IsDoubt(err):
		return Revocation{}, errors.New(`it may be a link or a name: give the link's token alone, or the name in two pairs of quotes, as '"NAME"'`)
	case errors.Is(err, errNotOneToken):
		return Revocation{}, errors.New("it holds a part of a token, or several")
	case err != nil || entry == "" || strings.ContainsAny(text, "\r\n"), !hasToken(name) && key(unquote(text)) != entry:
		return Revocation{}, errors.New("it is not one name or token: a name has 1 to 128 letters, digits and _ . @ + : | / = -, with no space")
	case hasToken(name):
		return Revocation{entry, entry}, nil
	default:
		return Revocation{name, entry}, nil
	}
}

func unquote(text string) string {
	for len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		text = text[1 : len(text)-1]
	}
	return text
}

// Revoked is what Revoke has done.
type Revoked struct {
	Added, Present []Revocation
	Problem        error // of a line that the file already had
}

// Revoke appends the revocations that a file lacks, each with the note, and returns once they are on disk.
// It appends in place, which keeps the file's owner, links and mounts. Calls from several processes take turns.
func Revoke(path, note string, revocations ...Revocation) (Revoked, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // opening a pipe would block, and a device keeps nothing
		return Revoked{}, errors.New("it is not a regular file")
	}
	file, err := os.Open(path)
	if err != nil {
		return Revoked{}, err
	}
	defer file.Close()
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // where files cannot be locked, a line may be added twice
	for w, deadline := new(writers), time.Now().Add(writerPatience); w.has(file); time.Sleep(writerPoll) {
		if time.Now().After(deadline) { // it would write over the new lines, and their line end would complete half a name
			return Revoked{}, errors.New("another program has it open for writing; try again when that has finished")
		}
	}
	content, err := readContent(file)
	if err != nil {
		return Revoked{}, err
	}
	done, addition, err := extend(content, note, revocations)
	if err != nil || len(addition) == 0 {
		return done, err
	}
	return done, appendTo(file, addition)
}

// extend returns the bytes to append to a file's content, in its own encoding and with its own line ends.
func extend(content []byte, note string, revocations []Revocation) (done Revoked, addition []byte, err error) {
	before, err := decode(content)
	if err != nil {
		return done, nil, err
	}
	before.parse()
	encoder, lineEnd := encoderOf(content), "\n"
	if crlf, _ := encoder.String("\r\n"); bytes.Contains(content, []byte(crlf)) {
		lineEnd = "\r\n"
	}
	if note = strings.Join(strings.Fields(note), " "); note != "" {
		note = "  # " + note
	}
	var text strings.Builder
	if before.text != "" && !strings.HasSuffix(before.text, "\n") {
		text.WriteString(lineEnd)
	}
	for _, revocation := range revocations {
		if before.has(revocation.key) {
			done.Present = append(done.Present, revocation)
			continue
		}
		before.entries[revocation.key], done.Added = true, append(done.Added, revocation)
		text.WriteString(revocation.Text + note + lineEnd)
	}
	if done.Problem = before.bad; len(done.Added) == 0 {
		return done, nil, nil
	}
	if addition, err = encoder.Bytes([]byte(text.String())); err != nil {
		return done, nil, err
	}
	if len(content)+len(addition) > maxFileSize {
		return done, nil, fmt.Errorf("it would be larger than %d bytes; take out the lines of tokens that have expired", maxFileSize)
	}
	if after, err := decode(append(content, addition...)); err != nil || !strings.HasSuffix(after.text, lineEnds.Replace(text.String())) {
		return done, nil, errors.New("it mixes encodings, so that a new line would not be read; save all of it in UTF-8")
	}
	return done, addition, nil
}

// encoderOf returns the encoder that a byte order mark calls for.
func encoderOf(content []byte) *encoding.Encoder {
	switch {
	case bytes.HasPrefix(content, []byte("\xff\xfe")):
		return unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder()
	case bytes.HasPrefix(content, []byte("\xfe\xff")):
		return unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder()
	}
	return unicode.UTF8.NewEncoder()
}

// appendTo adds to a file that is open for reading, in one write.
func appendTo(read *os.File, addition []byte) error {
	file, err := os.OpenFile(read.Name(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	was, readErr := read.Stat()
	is, err := file.Stat()
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	if !os.SameFile(was, is) {
		return errors.New("another program has just replaced it; try again")
	}
	if _, err := file.Write(addition); err != nil {
		return errors.Join(err, file.Truncate(is.Size())) // a full disk must not leave half a name
	}
	return file.Sync()
}
