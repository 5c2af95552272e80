package frontdoor

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
)

// Stream is a live stream, as the watch page is told of it.
type Stream struct {
	Name   string `json:"name"`
	Layers int    `json:"layers"`
	Audio  bool   `json:"audio"`
}

// listStreams puts streams with sound first, as the likeliest main picture, and otherwise goes by name.
func (d *Door) listStreams(w http.ResponseWriter, r *http.Request) error {
	if _, err := d.admitViewer(r, r.URL.Query()); err != nil {
		return err
	}
	broadcast := r.PathValue("broadcast")
	if err := checkNames(broadcast); err != nil {
		return err
	}
	streams := append([]Stream{}, d.config.Streams(broadcast)...)
	slices.SortFunc(streams, func(a, b Stream) int {
		switch {
		case a.Audio == b.Audio:
			return cmp.Compare(a.Name, b.Name)
		case a.Audio:
			return -1
		default:
			return 1
		}
	})
	w.Header().Set("Content-Type", jsonType)
	_ = json.NewEncoder(w).Encode(map[string][]Stream{"streams": streams}) // fails only if the client has gone
	return nil
}
