// Package meeting lets the machines of one lab run wait for each other, and collects their files on the first.
//
// The first machine runs a Server. Every machine, the first included, is a Client of it. Only numbers, error
// messages and files pass between them: each machine knows from its own command line what it has to do.
package meeting

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	maxMessageBytes = 4 << 10
	maxFileBytes    = 1 << 30
	headerTimeout   = 10 * time.Second
	// goodbyeTimeout bounds how long Close waits for its last replies to leave.
	goodbyeTimeout = 2 * time.Second
)

// Config describes a meeting.
type Config struct {
	Password string
	Hosts    []string
	// Patience is how long a step waits for the last machine, after the first has reached it.
	Patience time.Duration
	// Files gives the path at which each expected file is stored, by its name. No other file is accepted.
	Files map[string]string
}

// Server is the first machine's side of a meeting.
type Server struct {
	config Config
	http   *http.Server
	failed context.Context // its cause is why the run cannot start
	fail   context.CancelCauseFunc
	gone   map[string]chan struct{} // closed when that host has left

	mu    sync.Mutex // guards steps, and the closing of gone
	steps map[string]*step
}

// step is one point at which all machines wait for each other.
type step struct {
	values   map[string]float64 // by host
	complete chan struct{}
}

// Serve holds a meeting on the listener, until Close.
func Serve(listener net.Listener, config Config) *Server {
	s := &Server{config: config, steps: map[string]*step{}, gone: map[string]chan struct{}{}}
	s.failed, s.fail = context.WithCancelCause(context.Background())
	for _, host := range config.Hosts {
		s.gone[host] = make(chan struct{})
	}
	mux := http.NewServeMux()
	mux.Handle("POST /{host}/steps/{name}", s.guard(s.reach))
	mux.Handle("POST /{host}/files/{name}", s.guard(s.store))
	mux.Handle("POST /{host}/leave", s.guard(s.leave))
	s.http = &http.Server{Handler: mux, ReadHeaderTimeout: headerTimeout}
	go func() { s.fail(s.http.Serve(listener)) }()
	return s
}

func (s *Server) guard(handle func(host string, w io.Writer, r *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		host := r.PathValue("host")
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.config.Password)) != 1 {
			http.Error(w, "the first machine has another secret file, scenario, list of machines or flags", http.StatusUnauthorized)
		} else if s.gone[host] == nil {
			http.Error(w, "the first machine's list lacks this host", http.StatusNotFound)
		} else if err := handle(host, w, r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	}
}

// reach notes a machine's value at a step, and replies with all machines' values once it has them.
func (s *Server) reach(host string, w io.Writer, r *http.Request) error {
	var value float64
	if err := json.NewDecoder(io.LimitReader(r.Body, maxMessageBytes)).Decode(&value); err != nil {
		return err
	}
	step := s.note(r.PathValue("name"), host, value)
	select {
	case <-step.complete:
		return json.NewEncoder(w).Encode(step.values)
	case <-time.After(s.config.Patience):
		s.fail(fmt.Errorf("after %v, these machines had not reached the step %q: %s", s.config.Patience, r.PathValue("name"), s.absent(step)))
	case <-s.failed.Done():
	}
	return context.Cause(s.failed)
}

// note keeps a machine's first value at a step, so a request that is repeated changes nothing.
func (s *Server) note(name, host string, value float64) *step {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps[name] == nil {
		s.steps[name] = &step{values: map[string]float64{}, complete: make(chan struct{})}
	}
	step := s.steps[name]
	if _, repeated := step.values[host]; !repeated {
		if step.values[host] = value; len(step.values) == len(s.config.Hosts) {
			close(step.complete)
		}
	}
	return step
}

func (s *Server) absent(step *step) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Join(slices.DeleteFunc(slices.Clone(s.config.Hosts), func(host string) bool {
		_, present := step.values[host]
		return present
	}), ", ")
}

// store saves a file. One that is cut short is not kept.
func (s *Server) store(_ string, _ io.Writer, r *http.Request) error {
	path, expected := s.config.Files[r.PathValue("name")]
	if !expected {
		return fmt.Errorf("the run has no file called %q", r.PathValue("name"))
	}
	content, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxFileBytes))
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// leave notes that a machine is done. If it gives an error, so does every step that is not complete.
func (s *Server) leave(host string, _ io.Writer, r *http.Request) error {
	cause, err := io.ReadAll(io.LimitReader(r.Body, maxMessageBytes))
	if len(cause) > 0 {
		s.fail(fmt.Errorf("%s failed: %s", host, cause))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.gone[host]:
	default:
		close(s.gone[host])
	}
	return err
}

// Await returns when the given hosts have all left, or the context has ended. Its error is that of the first machine that failed.
func (s *Server) Await(ctx context.Context, hosts []string) error {
	for _, host := range hosts {
		select {
		case <-s.gone[host]:
		case <-ctx.Done():
		}
	}
	return context.Cause(s.failed)
}

// Close ends the meeting. Machines that still wait at a step are told so.
func (s *Server) Close() {
	s.fail(errors.New("the first machine has ended"))
	ctx, cancel := context.WithTimeout(context.Background(), goodbyeTimeout)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
}
