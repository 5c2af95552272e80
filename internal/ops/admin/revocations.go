package admin

import (
	"encoding/json"
	"net/http"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
)

// maxRevocationBytes holds the largest batch as links with tokens.
const maxRevocationBytes = 1 << 20

func readRevocations(w http.ResponseWriter, r *http.Request) (request status.RevocationRequest, who []token.Revocation, err error) {
	body := json.NewDecoder(transform.NewReader(http.MaxBytesReader(w, r.Body, maxRevocationBytes), unicode.BOMOverride(transform.Nop)))
	body.DisallowUnknownFields() // a misspelt "undo" must not revoke
	if err := body.Decode(&request); err != nil {
		return request, nil, signal.Refuse(signal.BadRequest, `the body must be JSON of at most 1 MiB, like {"holders": ["NAME"]}: %.200v`, err)
	}
	if body.More() {
		return request, nil, signal.Refuse(signal.BadRequest, "the body must be one JSON object")
	}
	if who, err = token.ParseRevocations(request.Holders); err != nil {
		return request, nil, signal.Refuse(signal.BadRequest, "nothing was changed: %v", err)
	}
	return request, who, nil
}

func (c Config) changeRevocations(w http.ResponseWriter, r *http.Request) {
	var done revocation.Confirmed
	request, who, err := readRevocations(w, r)
	if err == nil {
		done, err = c.Revocations.Change(r.Context(), who, revocation.Terms{Note: request.Note, Restore: request.Undo, For: time.Duration(request.Seconds) * time.Second})
	}
	if err != nil {
		signal.AsRefusal(err).Write(w)
		return
	}
	confirmed := status.Confirmation{Unreached: done.Unreached, InFiles: done.InFiles}
	for _, one := range who {
		confirmed.Holders = append(confirmed.Holders, one.Text)
	}
	writeJSON(w, http.StatusOK, confirmed)
}

func (c Config) listRevocations(w http.ResponseWriter, r *http.Request) {
	entries, err := c.Revocations.Current(r.Context())
	if err != nil {
		signal.AsRefusal(err).Write(w)
		return
	}
	all := status.RevocationList{Revoked: make([]status.Revoked, len(entries))}
	for i, entry := range entries {
		all.Revoked[i] = status.Revoked{Holder: entry.Holder, At: time.UnixMilli(entry.Stamp).UTC(), Until: entry.End(), Note: entry.Note}
	}
	writeJSON(w, http.StatusOK, all)
}
