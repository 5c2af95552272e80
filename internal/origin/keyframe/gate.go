// Package keyframe is the one gate between an audience's keyframe requests and a sender.
//
// Every keyframe request passes it, the origin's own too. It decides whether a request is worth making,
// and package permit then decides when that is safe.
package keyframe

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// Window is the time from one request to the next while they are wanted all the time. It covers
	// all of a sender's layers, because browsers refresh them all on any request.
	Window = 2250 * time.Millisecond

	// senderSilence, beyond a sender's usual pause, ends the asking: it may have moved to an origin that is also asking.
	senderSilence = 500 * time.Millisecond
	// termsApart is how much later than the first backups of a failed edge the last ones find its term to end.
	termsApart = 200 * time.Millisecond
	// layerSilence is how far a layer may trail the sender's other video before it counts as stopped.
	layerSilence = 3 * time.Second
	// retryRest is how long a sender that has left a request unanswered is not worth another.
	retryRest = 3 * time.Second
	// The rest doubles with each retry after promptRetries, up to mostDoublings times.
	promptRetries, mostDoublings = 2, 5
)

// Layers is a set of video layers: bit n stands for media.TrackID n.
type Layers uint8

// All is the set of every layer.
const All = Layers(1<<media.VideoTracks - 1)

// Only returns the set of one layer.
func Only(layer media.TrackID) Layers { return 1 << layer }

// Has reports whether the layer is in the set.
func (s Layers) Has(layer media.TrackID) bool { return s&Only(layer) != 0 }

// Gate serves one publication. Its zero value is ready to use.
type Gate struct {
	// OffAir says that another connection of the encoder may be asked at a steady pace, so what looks like a beat is not waited for.
	OffAir bool
	// SavedUntil is when a failed edge's viewers can first use a keyframe. An earlier request would leave none for them.
	SavedUntil mono.Time

	opens    mono.Time // zero until the first media
	heard    mono.Time // the latest packet of any track
	video    mono.Time // the latest of any layer
	pace     pace
	layers   [media.VideoTracks]rhythm
	sentAt   mono.Time // of the last request
	asked    Layers    // in that request
	answers  Answers
	answered mono.Time // the end of the last answered request's window; zero if one has been ignored since
	retries  int       // requests in a row that have followed an ignored one

	wantedAt mono.Time // since when the next request has been wanted, or zero
	dueBy    mono.Time // when it goes at the latest; zero until it is due
}

// Media notes a packet of a track. The first starts a quiet window, since
// another origin may have asked this sender just before it moved here.
func (g *Gate) Media(now mono.Time, track media.TrackID) {
	if g.opens == 0 {
		g.Hush(now)
	}
	g.heard = now
	if track == media.Audio {
		return
	}
	g.pace.picture(g.video, now)
	g.video = now
	g.layers[track].hear(now)
	if g.layers[track].ignored() {
		g.answers, g.answered = Ignores, 0
	}
}

// Lost notes that packets of a layer are given up. They may have been the answer to a request.
func (g *Gate) Lost(layer media.TrackID) { g.layers[layer].lost = true }

// Frame notes when a frame began to arrive, and its transit time: that moment less its timestamp.
func (g *Gate) Frame(arrived mono.Time, layer media.TrackID, key bool, transit time.Duration) {
	r := &g.layers[layer]
	if r.quickest.Add(arrived, transitMemory, transit); key {
		r.coming = arrived.Add(-min(transit-r.quickest.Value(), answerTime))
	}
}

// Keyframe notes a whole keyframe. A sender that has ignored a request must
// answer two in a row, since a periodic keyframe may follow one by chance.
func (g *Gate) Keyframe(now mono.Time, layer media.TrackID) {
	if r := &g.layers[layer]; !r.keyframe(now) {
		// Browsers refresh every layer when they are asked for one. That is an answer, and no reason to put off the next request.
		alongside := !g.asked.Has(layer) && now.Sub(g.sentAt) <= answerTime
		r.unasked(now, now < g.opens && !alongside)
		return
	}
	if g.answers != Ignores || g.answered != 0 && g.answered != g.opens {
		g.answers = Obeys
	}
	g.answered = g.opens
}

// Hush starts a quiet window, as after a pause in which anything may have happened.
func (g *Gate) Hush(now mono.Time) { g.opens = max(g.opens, now.Add(Window)) }

// Silent reports whether the sender has ceased to be heard, and so is not asked.
func (g *Gate) Silent(now mono.Time) bool { return now.Sub(g.heard) > senderSilence+g.pace.usual }

// Due returns the layers to ask for now, out of those wanted. If there are any,
// the caller writes the request and then calls Sent.
func (g *Gate) Due(now mono.Time, wanted Layers) Layers {
	wanted &= g.running()
	if hold.While(&g.wantedAt, wanted != 0, now); wanted == 0 {
		g.dueBy = 0
	}
	if now < g.opens || g.Silent(now) {
		return 0
	}
	var due Layers
	var pressing bool
	var took time.Duration // by the largest keyframe, since any request may bring one on every layer
	for layer := range g.layers {
		took = max(took, g.layers[layer].took)
	}
	near := soon
	if now.Sub(g.SavedUntil) < soon {
		near = soonForMovers
	}
	for layer := range media.TrackID(media.VideoTracks) {
		r := &g.layers[layer]
		if wanted.Has(layer) && (g.OffAir || !r.awaitsBeat(now, took, near)) {
			due, pressing = due|Only(layer), pressing || now >= r.restsTill
		}
	}
	if !pressing || g.saves(now) {
		return 0
	}
	return due
}

// running returns the layers that have begun, and have not stopped.
func (g *Gate) running() (layers Layers) {
	for layer := range media.TrackID(media.VideoTracks) {
		if heard := g.layers[layer].heard; heard != 0 && g.video.Sub(heard) <= layerSilence {
			layers |= Only(layer)
		}
	}
	return layers
}

// saves reports whether a request that is due must wait for a failed edge's viewers. It does not wait for one failure after another,
// and nobody waits longer than for a window.
func (g *Gate) saves(now mono.Time) bool {
	g.dueBy = cmp.Or(g.dueBy, min(g.SavedUntil.Add(termsApart), g.wantedAt.Add(Window)))
	return now < min(g.SavedUntil, g.dueBy)
}

// WorthRetrying reports whether a sender that seems to ignore requests is due another chance, or is having it. A lost request
// looks just like an ignored one, so only asking again can tell.
func (g *Gate) WorthRetrying(now mono.Time) bool {
	since, rest := now.Sub(g.sentAt), retryRest<<min(max(g.retries-promptRetries, 0), mostDoublings)
	return g.answers == Ignores && (g.answered != 0 || since <= answerTime || since > answerTime+rest)
}

// Sent notes a request, which had been due for the given time. That counts towards the next window, since the next request will take as long to prepare.
func (g *Gate) Sent(now mono.Time, layers Layers, dueFor time.Duration) {
	if g.retries++; g.answers != Ignores || g.answered != 0 {
		g.retries = 0
	}
	g.Hush(now.Add(-dueFor))
	g.sentAt, g.asked, g.wantedAt, g.dueBy = now, layers, 0, 0
	for layer := range media.TrackID(media.VideoTracks) {
		if layers.Has(layer) {
			g.layers[layer].asked, g.layers[layer].lost = now, false
		}
	}
}

// VideoAt returns when the latest packet of video came.
func (g *Gate) VideoAt() mono.Time { return g.video }

// Answers is what a sender does when asked.
type Answers uint8

// What the latest requests showed.
const (
	Untested Answers = iota
	Obeys
	Ignores
)

// Answers returns what the sender did with the latest requests.
func (g *Gate) Answers() Answers { return g.answers }

// Unproven reports whether one more request would show what the sender does: it has had none, or has answered one since it ignored one.
func (g *Gate) Unproven() bool {
	return g.answers == Untested || g.answers == Ignores && g.answered != 0
}

// Interval returns the time between a layer's last two keyframes, or the time
// it has run since the last if that is longer. It is zero before the first.
func (g *Gate) Interval(layer media.TrackID) time.Duration {
	r := &g.layers[layer]
	if r.last == 0 {
		return 0
	}
	return max(r.interval, r.heard.Sub(r.last))
}
