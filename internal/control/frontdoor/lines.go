package frontdoor

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/bulletin"
)

var errBadChoice = signal.Refuse(signal.BadRequest, `the body must be {"renew":true}, or like {"layer":[2,0]}: lists with one item for each stream, of which layer and height take numbers from 0 up, mute, pause and drop take true or false, and streams takes names`)

type layersRequest struct {
	Session string
	Choice  signal.Choice
	// Whole is always set. Without it, an edge of release 0.8.0 reads only the layers and the muting.
	Whole bool `codec:",omitempty"`
	// Token is the fingerprint of the request's token, if the choice names streams and the viewer could still move on that token.
	Token string `codec:",omitempty"`
}

type layersReply struct {
	Lines int `codec:",omitempty"` // that the session has
}

// choose passes a viewer's choice to its edge.
func (d *Door) choose(w http.ResponseWriter, r *http.Request, request layersRequest) error {
	c := &request.Choice
	if slices.ContainsFunc(slices.Concat(c.Layer, c.Height), func(number int) bool { return number < 0 }) {
		return errBadChoice
	}
	if len(c.Streams) > signal.MaxLines || repeats(c.Streams) {
		return signal.Refuse(signal.BadRequest, "streams must name no stream twice, and at most %d", signal.MaxLines)
	}
	for _, stream := range c.Streams {
		if err := signal.CheckName("stream", stream); err != nil {
			return err
		}
	}
	for i, layer := range c.Layer {
		c.Layer[i] = min(layer, topLayer)
	}
	if len(c.Streams) > 0 {
		request.Token = d.config.Tokens.InGrace(token.Bearer(r), time.Now())
	}
	reply, err := callToChange(d, r, layersCall, request)
	if err != nil {
		return err
	}
	w.Header().Set("Spillway-Lines", strconv.Itoa(reply.Lines))
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func repeats(streams []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(streams)))) < len(streams)
}

func (d SessionService) setLayers(ctx context.Context, request layersRequest) (reply layersReply, err error) {
	choice, held := request.Choice, d.Holders.of(request.Session)
	choice.Lapsed = held.holder.Token != "" && held.holder.Token != request.Token
	switch {
	case d.Edge == nil:
		return reply, signal.Refuse(signal.BadRequest, "only a viewer's session has layers to choose")
	case len(choice.Streams)+len(choice.Drop) > 0 && held.narrowed():
		return reply, signal.Refuse(signal.Forbidden, "the session's new token allows less than its last")
	}
	reply.Lines, err = d.Edge.Choose(ctx, request.Session, choice)
	return reply, err
}

// Bulletin returns what an edge tells its viewers of a listing: what GET /streams would show to a token for the scope's signal.StreamList.
func (l Listing) Bulletin(scope media.StreamID) bulletin.List {
	list, names := bulletin.List{Partial: l.Partial}, []string(nil)
	for _, id := range l.Streams {
		if id.Broadcast == scope.Broadcast && signal.StreamList(scope.Stream).Has(id.Stream) {
			names, list.Streams = append(names, id.Stream), append(list.Streams, bulletin.Stream{Name: id.Stream})
		}
	}
	for _, c := range Commentaries(scope.Broadcast, names, l.AudioOnly) {
		list.Streams[slices.Index(names, c.Stream)] = bulletin.Stream{Name: c.Stream, Language: c.Language, Of: c.Of}
	}
	return list
}
