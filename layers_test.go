// Package spillway_test pins the direction of dependencies that docs/contributing/architecture.md describes.
package spillway_test

import (
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "spillway.example/spillway/"

// side is who may use a package: its own side, or anyone if it is shared.
type side string

const (
	shared side = "shared"
	server side = "server"
	client side = "client"
	lab    side = "lab"
	// The judge uses nothing but itself, so that a mistake in the server cannot hide the same one in the verdict.
	judge   side = "judge"
	program side = "program"
)

var mayUse = map[side][]side{
	shared:  {shared},
	server:  {server, shared},
	client:  {client, shared},
	judge:   {judge},
	lab:     {lab, judge, client, shared},
	program: {program, lab, judge, client, server, shared},
}

// layers lists every package, lowest first. A package imports only those before it.
var layers = []struct {
	side     side
	packages string
}{
	{shared, `internal/base/mono internal/base/hold internal/base/prefetch internal/base/pressure internal/base/stack internal/base/hugepages internal/base/host internal/media internal/base/mailbox internal/base/structmap internal/base/statefile internal/base/recent internal/base/ntp internal/media/repair internal/media/timed internal/control/protocol internal/control/framing internal/control/signal
		internal/media/codec/cut internal/media/codec/rbsp internal/media/codec/levels internal/media/codec/h264/slicedata internal/media/codec/h264 internal/media/codec/h265 internal/media/codec/vp8 internal/media/codec/av1 internal/media/codec/opus internal/media/codec internal/media/assemble
		internal/rtc/gcm internal/rtc/handshake internal/rtc/sdp internal/rtc/bulletin internal/rtc/xdp/standin internal/rtc/xdp internal/rtc/udp internal/rtc/transport internal/control/secret internal/control/token internal/ops/audience internal/ops/status internal/ops/launch internal/ops/cli internal/ops/logqueue
		internal/ingest/feed internal/ingest/mpegts internal/ingest/ffmpeg`},
	{server, `internal/rtc/offer internal/origin/keyframe internal/origin/permit internal/origin/timeline internal/edge/lease internal/edge/meter internal/edge/cache internal/edge/bwe internal/edge/egress internal/edge/playout internal/control/affinity
		internal/edge/backup/budget internal/edge/backup/message internal/edge/backup/arbiter internal/edge/backup/loop internal/edge/backup/peer internal/edge/backup/choice internal/edge/backup/owner internal/edge/backup/standby internal/edge/backup
		internal/edge/overload internal/edge/source internal/edge/liveness internal/edge/outlier internal/edge/balance internal/edge/sender internal/edge/cover internal/control/admission
		internal/cascade/wire internal/cascade/bundle internal/cascade/outbox internal/cascade/parity internal/cascade/trail internal/cascade/topology internal/cascade/hop internal/cascade/catalog internal/cascade/directory internal/cascade/splice internal/cascade/feed internal/cascade/loads
		internal/cascade/upstream internal/cascade/downstream internal/cascade/health internal/cascade/election internal/cascade/tree internal/cascade internal/origin internal/edge
		web internal/control/fleet internal/control/rpc internal/control/peers internal/control/tether internal/control/rivals internal/control/voting internal/control/survey internal/ops/signoffs internal/ops/sessionlog internal/control/messages internal/control/replica internal/control/revocation internal/control/seals internal/control/jwks internal/control/screens internal/control/placement internal/control/intake internal/control/acme internal/control/turnrelay internal/ops/gateways internal/control/frontdoor internal/ops/webhook internal/ops/usage internal/ops/orders internal/ops/check internal/ops/admin internal/ops/api internal/ops/hostcheck internal/ops/calibrate
		internal/packager/cmaf internal/packager/hls internal/packager/recording internal/packager/bucket internal/packager internal/node`},
	{client, `internal/client/retry internal/client/dial internal/client/publish internal/client/viewer client
		internal/ingest/clock internal/ingest/picture internal/ingest/rtmp internal/ingest/srt internal/ingest`},
	{judge, `lab/synth lab/record lab/check`},
	{lab, `scenarios lab/internal/oneline lab/link lab/handshake lab/senders lab/audience lab/scenario lab/phases lab/report lab/meeting lab/bench/card lab/shaper lab/run lab/bench/floor lab/bench`},
	{program, `internal/base/testkit internal/media/codec/codectest internal/packager/hlstest internal/sim/simnet internal/sim/virtual internal/sim cmd/spillway cmd/spillway-lab e2e/browser/ladders`},
}

func TestDependenciesRunOneWay(t *testing.T) {
	var order []string
	sides := map[string]side{}
	for _, layer := range layers {
		for name := range strings.FieldsSeq(layer.packages) {
			order, sides[name] = append(order, name), layer.side
		}
	}
	eachImport(t, func(file, imported string) {
		importer := filepath.Dir(file)
		used, ours := strings.CutPrefix(imported, module)
		switch {
		case !ours:
		case sides[importer] == "" || sides[used] == "":
			t.Errorf("%s imports %s: both need a place in the layers", file, used)
		case slices.Index(order, used) > slices.Index(order, importer):
			t.Errorf("%s imports %s, which lies above it", file, used)
		case !slices.Contains(mayUse[sides[importer]], sides[used]):
			t.Errorf("%s (%s) imports %s (%s)", file, sides[importer], used, sides[used])
		}
	})
}

// The state machines take the time and packets as arguments, which is what lets a fleet run in virtual time.
func TestStateMachinesDoNoIO(t *testing.T) {
	machines := strings.Fields(`internal/rtc/handshake internal/packager/cmaf internal/packager/hls internal/media/repair internal/media/assemble internal/origin/keyframe internal/origin/permit internal/origin/timeline
		internal/edge/lease internal/edge/backup/arbiter internal/edge/meter internal/edge/cache internal/edge/bwe internal/edge/egress internal/edge/playout internal/edge/overload internal/edge/source internal/edge/liveness internal/edge/outlier internal/edge/balance internal/cascade/wire internal/cascade/bundle internal/cascade/parity internal/cascade/trail internal/cascade/topology internal/cascade/hop internal/cascade/catalog internal/cascade/directory internal/cascade/splice internal/cascade/feed internal/cascade/loads
		internal/cascade/upstream internal/cascade/downstream internal/cascade/health internal/cascade/election internal/cascade/tree`)
	forbidden := []string{"net", "net/http", "os", "syscall", "context", module + "internal/rtc/udp", module + "internal/rtc/transport"}
	eachImport(t, func(file, imported string) {
		if slices.Contains(machines, filepath.Dir(file)) && slices.Contains(forbidden, imported) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

// eachImport visits the imports of every file but tests, for all platforms.
func eachImport(t *testing.T, visit func(file, imported string)) {
	for _, path := range filesUnder(t, ".", ".go") {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			visit(path, strings.Trim(spec.Path.Value, `"`))
		}
	}
}
