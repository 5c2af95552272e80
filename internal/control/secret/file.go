package secret

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
)

// maxFileSize stops a wrong path, such as a device, from being read for ever.
const maxFileSize = 64 << 10

// remedy is for a file that is taken for a slip.
const remedy = "; if the file is right, restart the node"

// generated matches the secrets that Generate makes.
var generated = regexp.MustCompile(`^[A-Z2-7]{52}$`)

// word matches what other generators make, and few messages.
var word = regexp.MustCompile(`^[\w+/=.~-]+$`)

// mayReplace reports whether some lines that have none of the secrets in force are secrets too, as for a node that has missed a rotation.
// Anybody could sign with an error message that was saved in their place.
func (r *Ring) mayReplace(lines []string) bool {
	like := word
	if slices.ContainsFunc(r.inForce, generated.MatchString) {
		like = generated
	}
	return !slices.ContainsFunc(lines, func(line string) bool { return !like.MatchString(line) })
}

// Load reads a ring from a file in the format of Parse.
func Load(path string) (*Ring, error) {
	ring := &Ring{path: path}
	if _, err := ring.Reload(); err != nil {
		return nil, err
	}
	return ring, nil
}

// Reload reads the ring's file again, if it has one, and reports whether the
// secrets changed. After an error the old secrets stay in force. A file that
// lacks one of them counts only at its second reading, since a copy may be under way.
func (r *Ring) Reload() (changed bool, err error) {
	if r.path == "" {
		return false, nil
	}
	file, err := os.Open(r.path)
	if err != nil {
		return false, fmt.Errorf("secret file: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return false, fmt.Errorf("secret file: %w", err)
	}
	if len(text) > maxFileSize {
		return false, fmt.Errorf("secret file %s: larger than %d bytes", r.path, maxFileSize)
	}
	secrets, err := parse(string(text))
	if err != nil {
		return false, fmt.Errorf("secret file %s: %w", r.path, err)
	}
	settled, waits := slices.Equal(secrets, r.lastRead), false
	r.lastRead = secrets
	for i, old := range r.inForce {
		// A line as Generate makes them is whole, so the slip was in the secret that is in force.
		joined := func(line string) bool {
			return strings.Contains(line, old) && !slices.Contains(r.inForce, line) && !generated.MatchString(line)
		}
		switch last := secrets[len(secrets)-1]; {
		case slices.Contains(secrets, old):
		case slices.ContainsFunc(secrets, joined):
			return false, fmt.Errorf("secret file %s: a secret that is in force shares its line with other text, such as a note, a byte order mark or the next secret"+remedy, r.path)
		case strings.HasPrefix(old, last) && !slices.Contains(r.inForce, last) && (i == 0 || !generated.MatchString(last)):
			return false, fmt.Errorf("secret file %s: it stops in the middle of a secret that is in force"+remedy, r.path)
		default:
			waits = !settled
		}
	}
	if kept := slices.ContainsFunc(r.inForce, func(old string) bool { return slices.Contains(secrets, old) }); !kept && len(r.inForce) > 0 && !r.mayReplace(secrets) {
		return false, fmt.Errorf("secret file %s: it has none of the secrets in force, and text that is unlike them, such as an error message"+remedy, r.path)
	}
	if waits || slices.Equal(secrets, r.inForce) {
		return false, nil
	}
	return true, r.use(secrets)
}
