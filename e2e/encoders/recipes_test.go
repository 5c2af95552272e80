//go:build e2e

package encoders

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

const webrtcbin = "./webrtcbin.py"

// documented returns the text that a pattern's group finds in a page of docs/publish.
func documented(page, pattern string) string {
	return regexp.MustCompile(`(?s)` + pattern).FindStringSubmatch(string(testkit.Must(os.ReadFile("../../docs/publish/" + page))))[1]
}

// recipe returns one run of the manual's ffmpeg command, with a small picture. An output, if given, replaces the command's own.
func recipe(output string, variables ...string) *exec.Cmd {
	command := strings.ReplaceAll(documented("encoders.md", `\nuntil (ffmpeg .*?)\ndo `), "1280x720", "320x180")
	if output != "" {
		encoding, _, _ := strings.Cut(command, "-f whip")
		command = encoding + output
	}
	cmd := exec.Command("sh", "-c", "exec "+command)
	cmd.Env = append(append(os.Environ(), "TOKEN="+fleet.PublishToken), variables...)
	return cmd
}

// proxy is a front door of the test's own. It leaves a request unanswered if hangs says so.
func proxy(t *testing.T, door string, hangs func(*http.Request) bool) *httptest.Server {
	pass := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(door)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs(r) {
			<-t.Context().Done()
			return
		}
		pass.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server
}

func awaitSenders(t *testing.T, states ...signal.SenderState) {
	t.Helper()
	if !eventually(patience, func() bool {
		var got []signal.SenderState
		for _, sender := range sendersOf(t) {
			got = append(got, sender.State)
		}
		return fmt.Sprint(got) == fmt.Sprint(states)
	}) {
		t.Fatalf("the operator sees %+v, and not %v", sendersOf(t), states)
	}
}

func (p *process) exitsWithin(limit time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(limit):
		return false
	}
}

func TestCtrlCEndsTheLoopAroundFFmpeg(t *testing.T) {
	t.Parallel()
	terminal := exec.Command("/usr/bin/python3", "-c", `import pty; pty.spawn(["bash", "--norc", "-i"])`)
	terminal.Env = append(os.Environ(), "HISTFILE=", "TOKEN="+fleet.PublishToken, "URL="+endpoint(t, door(), "whip"))
	keys := testkit.Must(terminal.StdinPipe())
	command := strings.ReplaceAll(documented("encoders.md", "```sh\n([^`]*until ffmpeg .*?)```"), "1280x720", "320x180")
	fmt.Fprintf(keys, "{ %s}; exit\n", command)
	running := publish(t, terminal)
	fmt.Fprint(keys, "\x03exit\n")
	if !running.exitsWithin(patience) {
		t.Error("ffmpeg was started again")
	}
}

func TestOneFFmpegKeepsItsBackupGoingWhileItsPrimaryHangs(t *testing.T) {
	t.Parallel()
	front := uplink(t)
	hung := proxy(t, front.URL(), func(r *http.Request) bool { return r.Method == http.MethodDelete })
	publish(t, recipe(documented("standby.md", "\n(-map 0:v .*?)\n```"),
		"PRIMARY="+endpoint(t, hung.URL, "whip")+"?priority=2", "BACKUP="+endpoint(t, door(), "whip")+"?priority=1"))
	awaitSenders(t, signal.OnAir, signal.StandingBy)
	viewer := join(t)
	front.Close() // ffmpeg finds the port closed, and sends its DELETE
	for range 2 {
		wantRising(t, watch(t, viewer))
	}
}

// twoUplinks returns a front door whose first session goes over the first uplink, and every later one over the second.
func twoUplinks(t *testing.T) ([]*link.Front, *httptest.Server) {
	fronts, offers := []*link.Front{uplink(t), uplink(t)}, new(atomic.Int32)
	changing := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if r.In.Method == http.MethodPost {
			offers.Add(1)
		}
		r.SetURL(testkit.Must(url.Parse(fronts[min(max(offers.Load()-1, 0), 1)].URL())))
	}})
	t.Cleanup(changing.Close)
	return fronts, changing
}

func TestAnOutputOfOneFFmpegPlaysOnceItIsOpenedAgain(t *testing.T) {
	t.Parallel()
	fronts, changing := twoUplinks(t)
	publish(t, recipe(documented("standby.md", "\n(-map 0:v .*?)\n```"),
		"PRIMARY="+endpoint(t, changing.URL, "whip")+"?priority=2", "BACKUP="+endpoint(t, door(), "whip")+"-other"))
	viewer := join(t)
	fronts[0].Close()
	for range 2 {
		wantRising(t, watch(t, viewer))
	}
}

// refusing is a front door that has no origin for so many offers, and counts all.
func refusing(t *testing.T, first int32) (*httptest.Server, *atomic.Int32) {
	offers, forward := new(atomic.Int32), httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(door())))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && offers.Add(1) <= first {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server, offers
}

func TestAnOutputOfOneFFmpegThatIsRefusedAtFirstPlaysOnceItIsGranted(t *testing.T) {
	t.Parallel()
	waiting, offers := refusing(t, 2)
	publish(t, recipe(documented("standby.md", "\n(-map 0:v .*?)\n```"),
		"PRIMARY="+endpoint(t, waiting.URL, "whip")+"?priority=2", "BACKUP="+endpoint(t, door(), "whip")+"-other"))
	wantRising(t, watch(t, join(t)))
	if got := offers.Load(); got != 3 {
		t.Errorf("it took %d offers", got)
	}
}

func TestARestartedFFmpegDoesNotThrowItsSuccessorOff(t *testing.T) {
	t.Parallel()
	successor := publish(t, withToken(exec.Command(webrtcbin, endpoint(t, door(), "whip"), "h264")))
	run(t, recipe("", "URL="+endpoint(t, door(), "whip")))
	awaitSenders(t, signal.OnAir, signal.StandingBy)
	testkit.Must(0, successor.cmd.Process.Signal(syscall.SIGSTOP))
	tookOver := eventually(patience, func() bool { return senderOf(t).State == signal.OnAir && senderOf(t).Priority != nil })
	time.Sleep(2 * time.Second)
	testkit.Must(0, successor.cmd.Process.Signal(syscall.SIGCONT))
	if !tookOver || successor.exitsWithin(4*time.Second) {
		t.Errorf("after a pause of the successor, the operator sees %+v", sendersOf(t))
	}
}

func TestGStreamerOutlivesItsDoorAndStopsForGoodOnceReplaced(t *testing.T) {
	t.Parallel()
	own := proxy(t, door(), func(*http.Request) bool { return false })
	first := publish(t, withToken(exec.Command(webrtcbin, endpoint(t, own.URL, "whip"), "vp8")))
	own.Close()
	if first.exitsWithin(6 * time.Second) {
		t.Fatal("it gave its session up with its door")
	}
	run(t, withToken(exec.Command(webrtcbin, endpoint(t, door(), "whip"), "vp8")))
	if !first.exitsWithin(patience) || !first.cmd.ProcessState.Success() {
		t.Errorf("once replaced, it ended with %v, and a loop would start it again", first.cmd.ProcessState)
	}
}

func TestGStreamerOutlivesEveryDoorWhileItsOriginIsHeard(t *testing.T) {
	t.Parallel()
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(testkit.Must(url.Parse(door()))) },
		ModifyResponse: func(r *http.Response) error { r.Header.Del("Link"); return nil },
	})
	t.Cleanup(balancer.Close)
	sender := publish(t, withToken(exec.Command(webrtcbin, endpoint(t, balancer.URL, "whip"), "vp8")))
	balancer.Close()
	if sender.exitsWithin(7 * time.Second) {
		t.Error("it gave its session up with the balancer")
	}
}
