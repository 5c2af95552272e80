package packager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// A player cannot choose among packagers that share one address, behind a cache. So they ask each other which has the fullest recording.

const (
	measureRecordings rpc.Method[recordingsQuery, []frontdoor.Recording] = "hls-recordings"

	// sameLength is by how much two whole recordings of a live stream may differ: one has stored a segment that the other is about to.
	sameLength = 4 * time.Second
)

type recordingsQuery struct {
	Broadcast string
	Stream    string    // empty for all
	From, To  time.Time // zero for no limit
}

// ownRecordings measures those on the packager's disk. The slice must not be changed.
func (p *Packager) ownRecordings(_ context.Context, query recordingsQuery) ([]frontdoor.Recording, error) {
	if p.archive == nil {
		return nil, nil
	}
	return fromDisk(p.archive, fmt.Sprint(query), func() (found []frontdoor.Recording, err error) {
		streams, err := p.recorder.Streams(query.Broadcast)
		for _, name := range streams {
			if query.Stream != "" && query.Stream != name {
				continue
			}
			measured := frontdoor.Recording{Stream: name} // one that cannot be read has no length, and its replay says why
			if whole, err := p.recorder.Read(media.StreamID{Broadcast: query.Broadcast, Stream: name}); err == nil {
				measured.Length = whole.Between(query.From, query.To).Covered()
			}
			found = append(found, measured)
		}
		return found, cmp.Or(err, p.recorder.CheckDisk())
	})
}

// recordingsBeside returns the packager's public address, and the recordings of the others there that answer in time, by their names.
func (p *Packager) recordingsBeside(ctx context.Context, query recordingsQuery) (address string, found map[string][]frontdoor.Recording) {
	members := p.config.Packagers()
	self := slices.IndexFunc(members, func(m fleet.Member) bool { return m.Name == p.config.Name })
	if self < 0 {
		return "", nil
	}
	var calls sync.WaitGroup
	var mu sync.Mutex
	address, found = members[self].HLS, map[string][]frontdoor.Recording{}
	for _, other := range members {
		if other.Name == p.config.Name || other.HLS != address || other.Drained {
			continue
		}
		calls.Go(func() {
			if recordings, err := p.measureAt(ctx, other.Name, query); err == nil && len(recordings) > 0 {
				mu.Lock()
				defer mu.Unlock()
				found[other.Name] = recordings
			}
		})
	}
	calls.Wait()
	return address, found
}

// measureAt asks another packager. A viewer that hangs up does not end the call, whose outcome says how long the next may take.
func (p *Packager) measureAt(ctx context.Context, name string, query recordingsQuery) ([]frontdoor.Recording, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), p.others.patienceWith(name))
	defer cancel()
	recordings, err := measureRecordings.Call(ctx, p.config.Calls, name, query)
	p.others.noteAnswer(name, err)
	if err == nil && len(recordings) == 0 && query == (recordingsQuery{Broadcast: query.Broadcast}) {
		p.others.forget(query.Broadcast, name)
	}
	return recordings, err
}

// doubtRecording returns a refusal if a packager that may have recorded a broadcast is out of service, or does not say what it has.
func (p *Packager) doubtRecording(ctx context.Context, broadcast string) error {
	for _, name := range slices.Concat(p.others.of(broadcast), p.unknownRecorders()) {
		if slices.ContainsFunc(p.config.Packagers(), func(m fleet.Member) bool { return m.Name == name && !m.Drained }) {
			if _, err := p.measureAt(ctx, name, recordingsQuery{Broadcast: broadcast}); err == nil {
				continue
			}
		}
		return signal.Refuse(signal.Unavailable, "a packager that may have recorded %s is away", broadcast)
	}
	return nil
}

// Recorded implements frontdoor.Packager.
func (p *Packager) Recorded(ctx context.Context, broadcast string) ([]frontdoor.Recording, error) {
	query := recordingsQuery{Broadcast: broadcast}
	own, err := p.ownRecordings(ctx, query)
	_, others := p.recordingsBeside(ctx, query)
	all := slices.Clone(own)
	for _, name := range slices.Sorted(maps.Keys(others)) {
		for _, theirs := range others[name] {
			if i := slices.IndexFunc(all, func(r frontdoor.Recording) bool { return r.Stream == theirs.Stream }); i >= 0 {
				all[i].Length = max(all[i].Length, theirs.Length)
			} else {
				all = append(all, theirs)
			}
		}
	}
	if len(all) == 0 {
		err = cmp.Or(err, p.doubtRecording(ctx, broadcast))
	}
	return all, err
}

// fullerRecording returns the address of another packager's index, if that one has more of what is asked for and the request names none.
func (p *Packager) fullerRecording(ctx context.Context, request frontdoor.PlaylistRequest) string {
	from, to, err := readSpan(request.Query)
	if err != nil || request.Query.Get(recorder) != "" {
		return ""
	}
	query := recordingsQuery{request.Stream.Broadcast, request.Stream.Stream, from, to}
	address, others := p.recordingsBeside(ctx, query)
	if len(others) == 0 {
		return ""
	}
	var fullest string
	var toBeat time.Duration
	if own, _ := p.ownRecordings(ctx, query); len(own) > 0 && own[0].Length > 0 { // a disk that fails has nothing to offer
		toBeat = own[0].Length + sameLength
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		if length := others[name][0].Length; length > toBeat {
			fullest, toBeat = name, length
		}
	}
	if fullest == "" {
		return ""
	}
	parameters := maps.Clone(request.Query)
	parameters.Set(recorder, fullest)
	return fmt.Sprintf("%s/hls/%v/%s?%s", address, request.Stream, request.Name, parameters.Encode())
}
