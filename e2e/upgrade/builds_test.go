//go:build e2e

package upgrade

import (
	"cmp"
	"encoding/json"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

var checkout = testkit.Must(filepath.Abs("../.."))

// nextRelease makes a later release of this one. Each edit inserts some code behind a text that occurs once in a file of internal/.
var nextRelease = []struct{ file, behind, code string }{
	{"control/protocol/version.go", "newest Version = ", "1 + "},
	{"node/version.go", "var release string", ` = "next"`},

	// A changed meaning: in the new version, ages on links are in a unit that is 1,000 times smaller.
	{"control/framing/coder.go", "func (c *Coder) Age(field *time.Duration) {\n", `
		if c.version == protocol.ThisRelease().Newest {
			const finer = 100 * time.Nanosecond
			units := min(max(*field, 0), MaxAge) / finer
			if Number(c, &units); c.reading {
				*field = units * finer
			}
			return
		}
	`},

	// Additions to links, which are sent to old nodes too: an item ahead of all others, a field in every item, and one in every chunk.
	{"control/framing/message.go", "len(w.coder.buf), limit, send\n", `WriteItems(w, 200, []string{"added"}, func(s *string, c *Coder) { c.Text(s) })` + "\n"},
	{"control/framing/message.go", "code(&list[i], c)", "; Number(c, new(12345))"},
	{"control/framing/coder.go", "func (c *Coder) Unknown(fields *string) {\n", "if c.reading { return }\n"}, // it knows that field
	{"cascade/wire/chunk.go", "k.encoded = c.Written()\n", "k.encoded = append(k.encoded, 42)\n"},

	// A field in every call and reply, such as those for permits and backups; one in sessions' copies and in tickets; and a field and a role in gossip.
	{"control/rpc/method.go", "func encode(message any) (body []byte, err error) {\n", `
		defer func() {
			const field = "\xa5Added\x92\x01\xa1x"
			if body[0] >= 0x80 && body[0] < 0x8f {
				body[0]++
				body = append(body, field...)
			} else if body[0] == 0xde {
				body[2]++
				body = append(body, field...)
			}
		}()
	`},
	{"edge/backup/message/packed.go", "err := e.Encode(value)\n", `
		switch head := e.scratch[0]; {
		case head < 0x9f:
			e.scratch[0]++
		case head == 0x9f: // an array of 16 has a longer header
			e.scratch = append([]byte{0xdc, 0, 16}, e.scratch[1:]...)
		default:
			e.scratch[2]++
		}
		e.scratch = append(e.scratch, 42)
	`},
	{"control/token/ticket.go", "type Ticket struct {\n", "Added [2]int\n"},
	{"control/fleet/member.go", "type Member struct {\n", "Added [2]int\n"},
	{"control/fleet/standing.go", "self := d.fleet.config.Self\n", `self.Roles = append([]Role{"added"}, self.Roles...)` + "\n"},
}

// These are the programs of the previous release, of the checkout and of nextRelease.
var was, is, next string

// TestMain builds them all first, since a compiler that ran beside a test would hold up its viewers.
func TestMain(m *testing.M) {
	flag.Parse()
	dir := testkit.Must(os.MkdirTemp("", "spillway-upgrade"))
	defer os.RemoveAll(dir)
	was, is, next = buildCommit(filepath.Join(dir, "was"), *previous), build(filepath.Join(dir, "is"), checkout), buildNext(filepath.Join(dir, "next"))
	m.Run()
}

// buildNext builds nextRelease. An overlay keeps its edits out of the checkout.
func buildNext(dir string) string {
	testkit.Must(0, os.Mkdir(dir, 0o700))
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for _, edit := range nextRelease {
		original := filepath.Join(checkout, "internal", edit.file)
		text := string(testkit.Must(os.ReadFile(cmp.Or(overlay.Replace[original], original))))
		if count := strings.Count(text, edit.behind); count != 1 {
			log.Panicf("%s has %q %d times: adapt nextRelease", edit.file, edit.behind, count)
		}
		overlay.Replace[original] = write(dir, edit.file, strings.Replace(text, edit.behind, edit.behind+edit.code, 1))
	}
	return build(dir, checkout, "-overlay", write(dir, "overlay.json", string(testkit.Must(json.Marshal(overlay)))))
}

// buildCommit builds an earlier commit of the checkout. Without its paths, the build cache serves it in any directory.
func buildCommit(dir, commit string) string {
	testkit.Must(0, os.Mkdir(dir, 0o700))
	archive := filepath.Join(dir, "source.tar")
	execute(checkout, "git", "archive", "--output", archive, commit)
	execute(dir, "tar", "-xf", archive)
	return build(dir, dir, "-trimpath")
}

func build(dir, source string, flags ...string) (program string) {
	program = filepath.Join(dir, "spillway")
	execute(source, "go", append(append([]string{"build", "-buildvcs=false", "-o", program}, flags...), "./cmd/spillway")...)
	return program
}

func write(dir, name, text string) (path string) {
	path = filepath.Join(dir, strings.ReplaceAll(name, "/", "-"))
	testkit.Must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func execute(dir, program string, arguments ...string) {
	command := exec.Command(program, arguments...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		log.Panicf("%v: %v\n%s", command, err, output)
	}
}
