package frontdoor

import (
	"encoding/json"
	"net/http"
)

// listStreams tells the watch page what there is to watch.
func (d *Door) listStreams(w http.ResponseWriter, r *http.Request) error {
	if _, err := d.admitViewer(r, r.URL.Query()); err != nil {
		return err
	}
	broadcast := r.PathValue("broadcast")
	if err := checkNames(broadcast); err != nil {
		return err
	}
	streams := append([]string{}, d.config.Streams(broadcast)...)
	w.Header().Set("Content-Type", jsonType)
	_ = json.NewEncoder(w).Encode(map[string][]string{"streams": streams}) // fails only if the client has gone
	return nil
}
