package audience

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/stack"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
)

// driver is the viewer.Driver of one viewer. An HTTP request takes the link's
// delay each way and suffers its cuts, but not its losses, which TCP would repair.
type driver struct{ *Viewer }

func (d driver) Request(now mono.Time, url, offer string, done func(mono.Time, *dial.Grant, error)) {
	if d.staysPut() {
		return
	}
	if d.spec.Conduct == Stock {
		offer = strings.ReplaceAll(offer, "a=spillway-", "a=unknown-")
	}
	door, _, _ := strings.Cut(url, "/whep/")
	d.scribe.Calling(d.audience.time(now), door)
	cut := d.path.cut | d.audience.cut(door, mono.Now())
	d.afterUplink(now, func() {
		stack.Reserve()
		ctx, cancel := context.WithTimeout(d.audience.life, viewer.RequestTimeout)
		defer cancel()
		var grant *dial.Grant
		var err error
		if cut&link.Up == 0 {
			grant, err = d.signaller().Post(ctx, url, offer)
		}
		if cut != 0 {
			<-ctx.Done()
			grant, err = nil, fmt.Errorf("cut off from %s: %w", door, ctx.Err())
		}
		d.audience.hideDoors(grant, err)
		d.post(func(answeredAt mono.Time) {
			d.scribe.answered = check.Request{At: d.audience.time(now), Door: door}
			d.backups = backupsOf(grant)
			done(answeredAt, grant, err)
		})
	})
}

func (d driver) Wire(edge string, receiver dial.Receiver) dial.Wire {
	w := &wire{viewer: d.Viewer, edge: edge, queue: d.audience.queueOf(edge), receiver: receiver, backups: d.backups, session: len(d.scribe.sessions)}
	d.wires = append(d.wires, w)
	return w
}

func (d driver) Patch(now mono.Time, location string, doors dial.Doors, choice dial.Choice, done func(mono.Time, bool, error)) {
	door, _, _ := strings.Cut(location, "/session/")
	cut := d.path.cut | d.audience.cut(door, mono.Now())
	d.afterUplink(now, func() {
		whole, err := false, fmt.Errorf("cut off from %s", door)
		if cut == 0 {
			whole, err = d.signaller().Choose(d.audience.life, location, doors, choice)
		}
		d.post(func(answeredAt mono.Time) { done(answeredAt, whole, err) })
	})
}

func (d driver) Leave(location string) {
	door, _, _ := strings.Cut(location, "/session/")
	if d.spec.Conduct.curt() || (d.path.cut|d.audience.cut(door, mono.Now()))&link.Up != 0 {
		return
	}
	d.audience.leaving.Add(1)
	d.afterUplink(d.clock, func() {
		defer d.audience.leaving.Add(-1)
		d.signaller().Leave(location)
	})
}

// afterUplink starts a request when it would reach the server.
func (d driver) afterUplink(sent mono.Time, request func()) {
	time.AfterFunc(sent.Add(d.path.delay).Sub(mono.Now()), request)
}

func (d driver) signaller() dial.Signaller {
	return dial.Signaller{Client: &http.Client{Transport: d.browser}, Token: d.spec.Token}
}
