//go:build audit

package audit

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	seed      = flag.Uint64("seed", 1, "chooses the faults, their times and the viewers")
	length    = flag.Duration("length", 150*time.Second, "how long faults go on")
	audience  = flag.Int("viewers", 100, "viewers in each fleet of thin streams; three times as many come and go")
	binary    = flag.String("binary", "", "the spillway program; by default it is built")
	buffer    = flag.Int("buffer", 4<<20, "bytes of receive buffer for each client; 0 is the kernel's default, which a late reader overflows")
	untimed   = flag.Bool("untimed", false, "fail only on frames that are damaged or out of order, which no slow machine excuses")
	recordDir = flag.String("record", "", "a directory for every packet, request and fault")
)

// patience bounds waits for which nothing is promised.
const patience = 30 * time.Second

var began = time.Now()

// now is the clock of the whole record.
func now() time.Duration { return time.Since(began).Round(time.Microsecond) }

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "16") // the tests mostly wait
	flag.Parse()
	debug.SetGCPercent(400) // collecting a large record would stall the clients
	if *binary == "" {
		scratch, err := os.MkdirTemp("", "spillway-audit")
		check(err)
		defer os.RemoveAll(scratch)
		*binary = filepath.Join(scratch, "spillway")
		build := exec.Command("go", "build", "-o", *binary, "../../cmd/spillway")
		build.Stderr = os.Stderr
		check(build.Run())
	}
	m.Run()
}

// check stops at an error that can only be the audit's own.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func within(limit time.Duration, holds func() bool) bool {
	for deadline := now() + limit; !holds(); time.Sleep(20 * time.Millisecond) {
		if now() > deadline {
			return false
		}
	}
	return true
}

type node struct {
	Name, Role, HTTP, Admin string
	PID                     int
	Argv                    []string
}

// fleet is a run of `spillway up`, known through its state file.
type fleet struct {
	PublishToken string `json:"publish_token"`
	ViewToken    string `json:"view_token"`
	SecretFile   string `json:"secret_file"`
	Nodes        []*node

	t      *testing.T
	up     *exec.Cmd
	harmed sync.Map // the names of nodes that a new client would not be given as its door
}

func startFleet(t *testing.T, arguments string, environment ...string) *fleet {
	state := filepath.Join(t.TempDir(), "state.json")
	f := &fleet{t: t, up: exec.Command(*binary, append(strings.Fields("up "+arguments), "--state", state)...)}
	f.up.Env, f.up.Stderr = append(os.Environ(), environment...), f.log()
	check(f.up.Start())
	t.Cleanup(func() { _ = f.stop(syscall.SIGTERM) })
	if !within(patience, func() bool { _, err := os.Stat(state); return err == nil }) {
		t.Fatal("no state file appeared")
	}
	if err := json.Unmarshal(must(os.ReadFile(state)), f); err != nil {
		t.Fatal("the state file is not whole:", err)
	}
	for _, n := range f.Nodes {
		if !n.ready() {
			t.Errorf("the state file appeared before %s was ready", n.Name)
		}
	}
	return f
}

// log is where the nodes write. It is kept only with the record.
func (f *fleet) log() io.Writer {
	if *recordDir == "" {
		return nil
	}
	check(os.MkdirAll(*recordDir, 0o755))
	file := must(os.OpenFile(filepath.Join(*recordDir, f.t.Name()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	f.t.Cleanup(func() { file.Close() })
	return file
}

func (f *fleet) stop(signal syscall.Signal) error {
	_ = f.up.Process.Signal(signal)
	return f.up.Wait()
}

func (f *fleet) withRole(role string) (nodes []*node) {
	for _, n := range f.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (f *fleet) doors() (doors []string) {
	for _, n := range f.Nodes {
		if _, harmed := f.harmed.Load(n.Name); !harmed {
			doors = append(doors, n.HTTP)
		}
	}
	return doors
}

// restart runs a dead node's argv, with no environment.
func (f *fleet) restart(n *node) {
	process := exec.CommandContext(f.t.Context(), n.Argv[0], n.Argv[1:]...)
	process.Env, process.Stderr = []string{}, f.log()
	check(process.Start())
	n.PID = process.Process.Pid
	var running sync.WaitGroup
	running.Go(func() { _ = process.Wait() })
	f.t.Cleanup(running.Wait)
	if !within(patience, n.ready) {
		f.t.Errorf("%s did not become ready after its restart", n.Name)
	}
}

func (n *node) signal(signal syscall.Signal) { _ = syscall.Kill(n.PID, signal) }
func (n *node) gone() bool                   { return syscall.Kill(n.PID, 0) != nil }
func (n *node) ready() bool                  { return get(n.Admin+"/readyz").status == http.StatusOK }

// viewers is the node's own count, or -1.
func (n *node) viewers() int {
	match := regexp.MustCompile(`(?m)^spillway_viewers (\d+)$`).FindStringSubmatch(get(n.Admin + "/metrics").body)
	if match == nil {
		return -1
	}
	return must(strconv.Atoi(match[1]))
}

// reply is an HTTP response. Its status is 0 if none came.
type reply struct {
	status int
	header http.Header
	body   string
}

func (r reply) reason() string {
	var problem struct{ Reason string }
	_ = json.Unmarshal([]byte(r.body), &problem)
	return problem.Reason
}

func (r reply) String() string { return fmt.Sprintf("%d %.120q", r.status, r.body) }

func get(url string) reply { return call(firstFrameLimit, http.MethodGet, url, "", "", "") }

func call(limit time.Duration, method, url, token, kind, body string) reply {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if kind != "" {
		request.Header.Set("Content-Type", kind)
	}
	response, err := (&http.Client{Timeout: limit}).Do(request)
	if err != nil {
		return reply{body: err.Error()}
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, string(content)}
}
