//go:build e2e && linux

package hls

import (
	"bufio"
	"compress/gzip"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

var (
	viewers  = flag.Int("viewers", 200, "the largest crowd behind the cache")
	watchFor = flag.Duration("watch", 3*time.Second, "how long each size of crowd is measured")
)

const streamPath = "/hls/cup/game/"

// startVarnish runs deploy/varnish.vcl in front of a fleet, and returns its address.
func startVarnish(t *testing.T, fleet *launch.Fleet) string {
	rules, dir := string(testkit.Must(os.ReadFile("../../deploy/varnish.vcl"))), t.TempDir()
	for last, name := range map[int]string{11: "packager-1", 12: "packager-2", 21: "origin-1", 22: "edge-1"} {
		rules = strings.Replace(rules, fmt.Sprintf("192.0.2.%d:8080", last), strings.TrimPrefix(fleet.Node(name).HTTP, "http://"), 1)
	}
	if err := os.WriteFile(filepath.Join(dir, "rules.vcl"), []byte(rules), 0o600); err != nil || strings.Contains(rules, "192.0.2.") {
		t.Fatalf("the rules name a server that the test does not have, or cannot be written: %v", err)
	}
	cmd := exec.Command("varnishd", "-F", "-j", "none", "-n", dir, "-a", "127.0.0.1:0", "-T", "127.0.0.1:0", "-f", filepath.Join(dir, "rules.vcl"),
		"-s", "malloc,256m", "-p", "thread_queue_limit=100000", "-p", "thread_pool_max=500")
	cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
	})
	var address string
	testkit.Eventually(t, patience, "Varnish serves the stream", func() bool {
		listening, _ := exec.Command("varnishadm", "-t", "1", "-n", dir, "debug.listen_address").Output()
		port := regexp.MustCompile(`127\.0\.0\.1 (\d+)`).FindSubmatch(listening)
		if port == nil {
			return false
		}
		address = "127.0.0.1:" + string(port[1])
		status, _ := get("http://" + address + streamPath + "index.m3u8?token=" + fleet.ViewToken)
		return status == http.StatusOK
	})
	return address
}

// crowd is viewers that each have a token and a connection of their own, and fetch every part of the video and the audio.
type crowd struct {
	address   string
	playlists sync.Map // by blocking reload; each is parsed once, or the crowd would cost more than the cache
	playing   atomic.Int64
	requests  atomic.Int64
	bytes     atomic.Int64

	mu       sync.Mutex
	delays   []time.Duration // from the first frame of each part of the video to that part's arrival
	failures map[string]error
}

// reload is what a viewer needs of a playlist.
type reload struct {
	parts []part
	next  string
}

type part struct {
	uri   string
	start time.Time
}

type connection struct {
	net.Conn
	*crowd
	reader *bufio.Reader
}

func (c connection) get(path string, read func(*http.Response)) error {
	_ = c.SetDeadline(time.Now().Add(patience))
	if _, err := io.WriteString(c, "GET "+streamPath+path+" HTTP/1.1\r\nHost: cache\r\nAccept-Encoding: gzip\r\n\r\n"); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%.40s: %s", path, response.Status)
	}
	if c.requests.Add(1); read != nil {
		read(response)
	}
	size, err := io.Copy(io.Discard, response.Body)
	c.bytes.Add(size)
	response.Body.Close()
	return err
}

func unzip(response *http.Response) string {
	return string(testkit.Must(io.ReadAll(testkit.Must(gzip.NewReader(response.Body)))))
}

func (c connection) reload(rendition, token, target string) (r reload, err error) {
	path := rendition + "&token=" + token + target
	err = c.get(path, func(response *http.Response) {
		if known, ok := c.playlists.Load(rendition + target); ok && target != "" {
			r = known.(reload)
			return
		}
		playlist := hlstest.Parse(unzip(response))
		for _, segment := range playlist.Segments {
			for _, p := range segment.Parts {
				r.parts, segment.Time = append(r.parts, part{p.URI, segment.Time}), segment.Time.Add(time.Duration(p.Seconds*float64(time.Second)))
			}
		}
		number, index := playlist.Next()
		r.next = fmt.Sprintf("&_HLS_msn=%d&_HLS_part=%d", number, index)
		c.playlists.Store(rendition+target, r)
	})
	return r, err
}

func (c *crowd) watch(ctx context.Context, token string) error {
	socket, err := net.Dial("tcp", c.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	conn := connection{socket, c, bufio.NewReaderSize(socket, 16<<10)}
	var index string
	if err := conn.get("index.m3u8?token="+token, func(response *http.Response) { index = unzip(response) }); err != nil {
		return err
	}
	renditions := []string{hlstest.Address(index, "video0.m3u8"), hlstest.Address(index, "opus.m3u8")}
	var targets, played [2]string
	for round := 0; ctx.Err() == nil; round++ {
		for track, rendition := range renditions {
			r, err := conn.reload(rendition, token, targets[track])
			if err != nil {
				return err
			}
			first := len(r.parts) - 1
			if round > 0 {
				if first = 1 + slices.IndexFunc(r.parts, func(p part) bool { return p.uri == played[track] }); first == 0 {
					return fmt.Errorf("it has missed parts of %s", rendition)
				}
			}
			for _, p := range r.parts[first:] {
				if err := conn.get(p.uri, nil); err != nil {
					return err
				}
				if played[track] = p.uri; track == 0 {
					c.mu.Lock()
					c.delays = append(c.delays, time.Since(p.start))
					c.mu.Unlock()
				}
			}
			targets[track] = r.next
		}
		if round == 1 {
			c.playing.Add(1)
		}
	}
	return nil
}

// takeDelays returns those since the last call, in order. It fails the test if a viewer has failed.
func (c *crowd) takeDelays(t *testing.T) (delays []time.Duration) {
	t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	for holder, err := range c.failures {
		t.Fatalf("%d viewers have failed, such as %s: %v", len(c.failures), holder, err)
	}
	delays, c.delays = c.delays, nil
	slices.Sort(delays)
	return delays
}

func TestACacheKeepsThePackagersLoadFlat(t *testing.T) {
	t.Parallel()
	revoked := filepath.Join(t.TempDir(), "revoked")
	if err := os.WriteFile(revoked, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	fleet := startFleet(t, launch.Config{Packagers: 2, RevokedFile: revoked})
	send(t, fleet, nil)
	c, ring := &crowd{address: startVarnish(t, fleet), failures: map[string]error{}}, testkit.Must(secret.Load(fleet.SecretFile))
	tokenOf := func(holder string) string {
		return testkit.Must(token.SignFor(ring, holder, token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(time.Hour)))
	}
	_, index := get("http://" + c.address + streamPath + "index.m3u8?token=" + fleet.ViewToken)
	statusOf := func(query string) int {
		status, _ := get("http://" + c.address + streamPath + hlstest.Address(string(index), "video0.m3u8") + query)
		return status
	}
	ann := "&token=" + tokenOf("ann")
	if got := []int{statusOf(ann), statusOf(""), statusOf("&token="), statusOf("&token=guess")}; !slices.Equal(got, []int{200, 401, 401, 401}) {
		t.Errorf("a playlist that is in the cache gives %v to a viewer and three strangers", got)
	}
	// The packager takes fewer bytes of headers than the cache. The extra parameter makes an address that the cache has no answer for yet.
	padded := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.address+streamPath+hlstest.Address(string(index), "video0.m3u8")+ann+"&new", nil))
	for i := range 4 {
		padded.Header.Set(fmt.Sprint("X-Pad-", i), strings.Repeat("x", 7000))
	}
	if refused, err := http.DefaultClient.Do(padded); err != nil || refused.Body.Close() != nil || refused.StatusCode == http.StatusOK {
		t.Fatalf("the oversized request was not refused: %v", err)
	}
	if status := statusOf("&token=" + tokenOf("bob") + "&new"); status != http.StatusOK {
		t.Errorf("after one viewer's oversized request, another gets %d", status)
	}
	run(t, binary, "revoke", "--revoked-file", revoked, "ann")

	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	for _, size := range []int{1, *viewers / 10, *viewers} {
		for i := int(c.playing.Load()); i < size; i++ {
			watching.Go(func() {
				holder := fmt.Sprint("viewer-", i)
				if err := c.watch(t.Context(), tokenOf(holder)); err != nil {
					c.mu.Lock()
					defer c.mu.Unlock()
					c.failures[holder] = err
				}
			})
			time.Sleep(time.Millisecond)
		}
		testkit.Eventually(t, patience, "all viewers play", func() bool { c.takeDelays(t); return int(c.playing.Load()) == size })
		c.measure(t, fleet.Role("packager"))
	}

	kill(t, fleet.Node("packager-1"))
	c.takeDelays(t)
	parts := 0
	testkit.Eventually(t, patience, "the crowd plays on", func() bool { parts += len(c.takeDelays(t)); return parts > 8**viewers })
	testkit.Eventually(t, patience, "the revoked viewer is refused", func() bool { return statusOf(ann) == http.StatusForbidden })
}

func (c *crowd) measure(t *testing.T, packagers []*launch.Node) {
	t.Helper()
	read := func() []float64 {
		return []float64{
			metric("spillway_hls_requests_total", packagers...), metric("process_cpu_seconds_total", packagers...),
			float64(c.requests.Load()), float64(c.bytes.Load()),
		}
	}
	began, before := time.Now(), read()
	var delays []time.Duration
	time.Sleep(*watchFor)
	testkit.Eventually(t, patience, "parts arrive", func() bool { delays = c.takeDelays(t); return len(delays) > 0 })
	rates := read()
	for i := range rates {
		rates[i] = (rates[i] - before[i]) / time.Since(began).Seconds()
	}
	t.Logf("%d viewers: the cache serves %.0f requests and %.0f Mbit a second; the packagers serve %.1f requests, on %.1f%% of a core; a part's first frame arrives after %v (median), %v (99%%)",
		c.playing.Load(), rates[2], rates[3]*8/1e6, rates[0], 100*rates[1], delays[len(delays)/2].Round(time.Millisecond), delays[len(delays)*99/100].Round(time.Millisecond))
	// Two renditions each have a playlist and a part every 0.4 s, which makes ten requests a second.
	if rates[0] > 30 {
		t.Errorf("the packagers serve %.0f requests a second", rates[0])
	}
}

func TestTheCacheTakesABearerTokenAndServesReplaysWithoutAnOrigin(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, launch.Config{Packagers: 2, Record: t.TempDir()})
	send(t, fleet, nil)
	base := "http://" + startVarnish(t, fleet) + streamPath
	statusOf := func(name, token string) int {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, base+name, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	testkit.Eventually(t, patience, "the token is taken", func() bool { return statusOf("recorded-video0.m3u8", fleet.ViewToken) == http.StatusOK })
	if status := statusOf("recorded-video0.m3u8", "guess"); status != http.StatusUnauthorized {
		t.Errorf("a stranger gets %d", status)
	}
	kill(t, fleet.Node("origin-1"))
	for _, node := range fleet.Role("packager") {
		testkit.Eventually(t, patience, "the packager is unfed", func() bool { status, _ := get(node.HTTP + "/readyz"); return status != http.StatusOK })
	}
	time.Sleep(time.Second) // for the cache's probes
	testkit.Eventually(t, patience, "the replay is served", func() bool { return statusOf("recorded-video0.m3u8?new", fleet.ViewToken) == http.StatusOK })
}

func TestTheCacheGivesNoTokenALayerAboveItsOwn(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, launch.Config{Packagers: 2})
	sender := testkit.Must(senders.Start(t.Context(), senders.Options{Doors: []string{fleet.Nodes[0].HTTP}, Broadcast: "cup", Token: fleet.PublishToken, Wait: true},
		senders.Config{Stream: "game", Layers: []senders.Layer{{Rate: 60 * link.Kbit, Height: 90}, {Rate: 150 * link.Kbit, Height: 180}}}))
	defer sender.Close()
	base := "http://" + startVarnish(t, fleet) + streamPath
	low := testkit.Must(token.SignWithin(testkit.Must(secret.Load(fleet.SecretFile)), "", token.Scope{Action: token.Watch, Broadcast: "cup"}, token.Limits{MaxLayer: new(0.0)}, time.Now().Add(time.Hour)))
	address := func(shown, playlist string) string {
		_, index := get(base + "index.m3u8?token=" + shown)
		return base + hlstest.Address(string(index), playlist) + "&token="
	}
	own, top := address(low, "video0.m3u8"), address(fleet.ViewToken, "video1.m3u8")
	for _, url := range []string{own + low, top + fleet.ViewToken} {
		testkit.Eventually(t, patience, url+" is served", func() bool { status, _ := get(url); return status == http.StatusOK })
	}
	for _, query := range []string{"", "&max_layer=0", "&max_layer=1", "&max%5Flayer=1&max_layer=0", "&max_layer=0&max_layer=1"} {
		get(top + fleet.ViewToken + query) // so that the cache has whatever a friend's token can put there
		if status, _ := get(top + low + query); status == http.StatusOK {
			t.Errorf("the top layer is served with %q", query)
		}
	}
}
