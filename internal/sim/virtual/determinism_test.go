package virtual

import (
	cryptorand "crypto/rand"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// noiseVariable makes this program a probe. Its value is how much the probe does of what the runtime does at moments of its own choosing.
const noiseVariable = "SPILLWAY_TEST_NOISE"

var (
	noise, _    = strconv.Atoi(os.Getenv(noiseVariable))
	drawnInInit = func() string {
		startThreads()
		return fmt.Sprintln("math/rand in init:", rand.Uint64(), "\nmaphash in init:", maphash.MakeSeed(), "\ncrypto/rand in init:", cryptorand.Text())
	}()
	kept []*object
)

type object struct{ _ [5]*int }

func startThreads() {
	for range noise {
		locked := make(chan bool)
		go func() {
			runtime.LockOSThread()
			locked <- true
			select {}
		}()
		<-locked
	}
}

func newObject() *object {
	for range noise {
		kept = append(kept, new(object))
	}
	return new(object)
}

func printOrder[K comparable](name string, key func(int) K) {
	plain, shared := map[K]int{}, new(sync.Map)
	for i := range 40 {
		k := key(i)
		plain[k] = i
		shared.Store(k, i)
	}
	order := slices.Collect(maps.Values(plain))
	for _, i := range shared.Range {
		order = append(order, i.(int))
	}
	fmt.Println("maps keyed by", name, order)
}

// printTies waits for two timers that fall due together. The noise decides whether the later one's channel takes a freed place.
func printTies() {
	var winners []int
	for range 40 {
		var freed []chan time.Time
		for range (noise - 1) * 100 {
			freed = append(freed, make(chan time.Time, 1))
		}
		first := time.After(time.Second)
		runtime.KeepAlive(freed)
		runtime.GC()
		select {
		case <-first:
			winners = append(winners, 1)
		case <-time.After(time.Second):
			winners = append(winners, 2)
		}
	}
	fmt.Println("timers that tie in a select:", winners)
}

func TestProbe(t *testing.T) {
	if noise == 0 {
		t.Skip("another test starts it")
	}
	startThreads()
	fmt.Println(drawnInInit+"before the run:", rand.Uint64())
	synctest.Test(t, func(*testing.T) {
		for range 3 {
			printOrder("pointers", func(int) *object { return newObject() })
			printOrder("interfaces", func(int) any { return newObject() })
			printOrder("structs", func(int) struct{ p, q *object } { return struct{ p, q *object }{newObject(), nil} })
			printOrder("addresses", func(i int) netip.Addr { return netip.AddrFrom4([4]byte{3: byte(i)}) })
			kept = nil
			runtime.GC() // the next keys take the places of old keys, or of other objects
		}
		printTies()
		fmt.Println("in the run:", rand.Uint64())
	})
}

func TestThreadsAndAddressesCannotChangeARun(t *testing.T) {
	t.Parallel()
	program, err := Build(t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	probe := func(noise int) []string {
		command := exec.CommandContext(t.Context(), program, "-test.run=^TestProbe$", "-test.timeout=1m")
		command.Env = []string{"GOMAXPROCS=1", "GOGC=off", fmt.Sprint(noiseVariable, "=", noise)}
		output, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(output), "in the run:") {
			t.Fatalf("%v\n%s", err, output)
		}
		return strings.Split(string(output), "\n")
	}
	first := probe(1)
	for _, noise := range []int{2, 7} {
		for i, line := range probe(noise) {
			if line != first[i] {
				t.Errorf("with noise %d, got\n%s\nin place of\n%s", noise, line, first[i])
			}
		}
	}
}
