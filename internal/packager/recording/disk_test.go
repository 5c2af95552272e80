package recording

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/packager/hls"
)

// rig is a recorder in virtual time, on a disk that can be given faults.
type rig struct {
	*testing.T
	recorder   *Recorder
	dir        string // a link to the disk, or to the bare mount point
	disk, bare string
	fault      atomic.Pointer[func(*os.File) error] // in place of a sync
	dropped    uint64                               // by earlier recorders
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, dir: filepath.Join(t.TempDir(), "recordings"), disk: t.TempDir(), bare: t.TempDir()}
	r.mount(r.disk)
	r.start()
	t.Cleanup(func() { r.recorder.Close() })
	return r
}

func (r *rig) mount(target string) {
	synctest.Wait()
	_ = os.Remove(r.dir)
	testkit.Must(0, os.Symlink(target, r.dir))
}

func (r *rig) fail(sync func(*os.File) error) { r.fault.Store(&sync) }

func (r *rig) start() {
	r.fail(noSync)
	r.recorder = testkit.Must(Open(r.dir, slog.New(slog.DiscardHandler)))
	r.recorder.sync = func(file *os.File) error { return (*r.fault.Load())(file) }
	r.recorder.dir.onDiskOf = func(fs.FileInfo, string) bool { return testkit.Must(os.Readlink(r.dir)) == r.disk }
}

// kill ends the recorder without letting it store another segment, and starts a new one.
func (r *rig) kill() {
	r.fail(func(*os.File) error { return errPowerCut })
	r.recorder.Close()
	r.dropped += r.recorder.Stats().Dropped
	r.start()
}

func (r *rig) add(segments ...*hls.Segment) {
	for _, s := range segments {
		r.recorder.Add(game, s)
		time.Sleep(retryEvery)
		synctest.Wait()
	}
}

func (r *rig) listed() map[string]bool { return testkit.Must(Read(r.disk, game)).files() }

// copyFiles writes over the files that are there already, as cp does.
func copyFiles(from, to string) {
	for _, name := range filesIn(from) {
		testkit.Must(0, os.MkdirAll(filepath.Dir(filepath.Join(to, name)), 0o750))
		testkit.Must(0, os.WriteFile(filepath.Join(to, name), testkit.Must(os.ReadFile(filepath.Join(from, name))), 0o600))
	}
}

// filesIn lists the files in a folder, and in those below it.
func filesIn(folder string) (names []string) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// The faults that a disk has while some segments come. Those before swapped may cost nothing.
const (
	healthy = iota
	failing
	full
	hanging
	unmounted
	overwritten // by an older copy
	swapped     // for an older copy
	movedAside
	killed
	faults
)

// suffer adds segments during a fault, and then ends the fault.
func (r *rig) suffer(fault int, random *rand.Rand, segments []*hls.Segment) {
	folder, aside, mended := folderOf(r.disk, game), filepath.Join(r.TempDir(), "aside"), make(chan struct{})
	syncsLeft := random.IntN(3)
	switch fault {
	case failing, full, killed:
		r.fail(func(*os.File) error {
			if syncsLeft--; syncsLeft >= 0 {
				return nil
			}
			return map[bool]error{true: syscall.ENOSPC, false: syscall.EIO}[fault == full]
		})
	case hanging:
		r.fail(func(*os.File) error { <-mended; return nil })
	case unmounted:
		r.mount(r.bare)
	case overwritten, swapped:
		copyFiles(folder, aside)
	case movedAside:
		testkit.Must(0, os.Rename(folder, aside))
	}
	r.add(segments...)
	time.Sleep(slowAfter)
	synctest.Wait()
	if stats := r.recorder.Stats(); stats.QueuedBytes > 0 && stats.Problem == "" {
		r.Errorf("fault %d raises no alert", fault)
	}
	r.fail(noSync)
	switch close(mended); fault {
	case killed:
		r.kill()
	case unmounted:
		r.mount(r.disk)
	case overwritten:
		copyFiles(aside, folder)
	case swapped, movedAside:
		testkit.Must(0, os.RemoveAll(folder))
		testkit.Must(0, os.Rename(aside, folder))
	}
}

func TestAnExportHasEveryConfirmedFrameWhateverTheDiskHasDone(t *testing.T) {
	t.Parallel()
	// The third publication's timeline lies before the others'.
	truth := slices.Concat(segmentsOf(1, 2*time.Second, 100, 140), segmentsOf(2, 5*time.Second, 141, 180), segmentsOf(3, time.Second, 0, 40))
	for seed := range testkit.Seeds(uint64(60)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, random, kinds := newRig(t), rand.New(rand.NewPCG(seed, 0)), []int{swapped, faults}[seed%2]
				r.add(truth[:2]...)
				confirmed := r.listed()
				for some := range slices.Chunk(truth[2:], 5) {
					r.suffer(random.IntN(kinds), random, some[:len(some)-1])
					r.add(some[len(some)-1])
					listed := r.listed()
					for name := range confirmed {
						if !listed[name] {
							t.Fatalf("%s is no longer in the recording", name)
						}
					}
					confirmed = listed
				}
				kept := slices.DeleteFunc(slices.Clone(truth), func(s *hls.Segment) bool { return !confirmed[s.Name] })
				lost, counted := len(truth)-len(kept), int(r.dropped+r.recorder.Stats().Dropped)
				if counted < lost || kinds == swapped && counted > 0 {
					t.Errorf("%d segments are lost, and %d count as dropped", lost, counted)
				}
				for track, got := range exportedFrames(t, testkit.Must(Read(r.disk, game))) {
					if want := framesOf(t, kept, []hls.Rendition{0, hls.Opus}[track]); !slices.EqualFunc(got, want, bytes.Equal) {
						t.Errorf("the export's track %d has %d frames, which are not the %d that were confirmed", track, len(got), len(want))
					}
				}
			})
		})
	}
}

func TestRetentionFreesAFullDisk(t *testing.T) {
	for _, old := range []int{4, 10} { // some of the stored segments, and all
		synctest.Test(t, func(t *testing.T) {
			r, truth := newRig(t), segmentsOf(1, 2*time.Second, 0, 12)
			onDisk := func() int { return len(testkit.Must(filepath.Glob(filepath.Join(folderOf(r.disk, game), "*.m4s")))) }
			r.add(truth[:10]...)
			r.fail(func(*os.File) error { return map[bool]error{true: syscall.ENOSPC}[onDisk() >= 10] })
			limit := time.Now()
			for _, s := range truth[:old] {
				testkit.Must(0, os.Chtimes(filepath.Join(folderOf(r.disk, game), s.Name), limit, limit.Add(-time.Hour)))
			}
			r.add(truth[10:]...)
			r.recorder.sweep(t.Context(), limit)
			time.Sleep(3 * retryEvery)
			if stats := r.recorder.Stats(); stats.Problem != "" || int(stats.Stored) != len(truth) || stats.Dropped > 0 || len(named(t, r.disk, truth)) != len(truth)-old {
				t.Errorf("with %d old segments, %d are left, and the recorder says %+v", old, onDisk(), stats)
			}
		})
	}
}

func TestARecorderStartsOnAReadOnlyDiskAndCatchesUp(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	dir, truth := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 8)
	shell(t, `mount -t tmpfs -o ro none "$0"`, dir)
	recorder := testkit.Must(Open(dir, slog.New(slog.DiscardHandler)))
	defer recorder.Close()
	if problem := recorder.Stats().Problem; !strings.Contains(problem, "read-only") {
		t.Errorf("the recorder says %q", problem)
	}
	recorder.Add(game, truth[0])
	shell(t, `mount -t tmpfs -o remount,rw none "$0"`, dir)
	testkit.Eventually(t, time.Minute, "the segment is stored", func() bool { return recorder.Stats() == Stats{Stored: 1} })
	shell(t, `umount -l "$0"`, dir)
	recorder.Add(game, truth[1])
	testkit.Eventually(t, time.Minute, "the disk is missed", func() bool { return strings.Contains(recorder.Stats().Problem, "has gone") })
	if hidden := testkit.Must(os.ReadDir(dir)); len(hidden) > 0 {
		t.Errorf("the bare mount point has %v", hidden)
	}
}

// inOwnMounts runs the test again in a process that may mount disks, in which the result is true.
func inOwnMounts(t *testing.T) bool {
	const variable = "SPILLWAY_TEST_OWN_MOUNTS"
	if os.Getenv(variable) != "" {
		return true
	}
	t.Parallel()
	if exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "none", t.TempDir()).Run() != nil {
		t.Skip("this user may not make a mount namespace")
	}
	shell(t, variable+`=1 unshare -rm "$0" -test.run "$1"`, os.Args[0], testkit.Only(t))
	return false
}

func shell(t *testing.T, script string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("sh", append([]string{"-c", script}, arguments...)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// rm lists a folder once, and then removes its files one by one, in any order.
func TestWhatIsRecordedAfterASlowRemovalIsWhole(t *testing.T) {
	truth := segmentsOf(1, 2*time.Second, 0, 60)
	for seed := range uint64(200) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		f, next := testkit.Must(openFolder(dir, game, noSync)), 0
		store := func(count int) {
			for _, s := range truth[next : next+count] {
				if err := f.store(s); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			next += count
		}
		store(8)
		files := filesIn(f.path)
		for _, i := range random.Perm(len(files)) {
			if err := os.Remove(filepath.Join(f.path, files[i])); err != nil {
				t.Fatal(err)
			}
			store(random.IntN(3))
		}
		after := truth[next : next+8]
		store(len(after))
		rest := testkit.Must(Read(dir, game))
		if err := rest.Export(t.Context(), io.Discard, hls.Opus); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		listed := map[string]bool{}
		for _, s := range slices.Concat(rest.segments(0), rest.segments(hls.Opus)) {
			listed[s.name] = true
		}
		if _, err := os.Stat(filepath.Join(f.path, indexName)); err != nil || slices.ContainsFunc(after, func(s *hls.Segment) bool { return !listed[s.Name] }) {
			t.Fatalf("seed %d: the index or a later segment is missing: %v", seed, err)
		}
	}
}
