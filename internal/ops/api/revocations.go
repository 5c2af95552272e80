package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
)

func (a *api) addRevocations() {
	add(a, huma.Operation{
		OperationID: "list-revocations", Method: http.MethodGet, Path: "/revocations", Summary: "List who is revoked",
		Description: "The entries of a --revoked-file are left out.",
	}, a.listRevocations)
	add(a, huma.Operation{
		OperationID: "change-revocations", Method: http.MethodPost, Path: "/revocations", Summary: "Revoke holders or tokens, or let them back in",
		Description: "A 200 confirms the change. After a 503 it may be in force: send it again. After an undo, `in_files` names the nodes whose --revoked-file still has a holder.",
	}, a.changeRevocations)
}

func (a *api) changeRevocations(ctx context.Context, in *struct{ Body status.RevocationRequest }) (confirmed status.Confirmation, err error) {
	who, err := token.ParseRevocations(in.Body.Holders)
	if err != nil {
		return confirmed, signal.Refuse(signal.BadRequest, "nothing was changed: %v", err)
	}
	done, err := a.fleet.Revocations.Change(ctx, who, revocation.Terms{Note: in.Body.Note, Restore: in.Body.Undo, For: time.Duration(in.Body.Seconds) * time.Second})
	confirmed = status.Confirmation{Unreached: done.Unreached, InFiles: done.InFiles}
	for _, one := range who {
		confirmed.Holders = append(confirmed.Holders, one.Text)
	}
	return confirmed, err
}

func (a *api) listRevocations(ctx context.Context, _ *struct{}) (status.RevocationList, error) {
	entries, err := a.fleet.Revocations.Current(ctx)
	all := status.RevocationList{Revoked: make([]status.Revoked, len(entries))}
	for i, entry := range entries {
		all.Revoked[i] = status.Revoked{Holder: entry.Holder, At: time.UnixMilli(entry.Stamp).UTC(), Until: entry.End(), Note: entry.Note}
	}
	return all, err
}
