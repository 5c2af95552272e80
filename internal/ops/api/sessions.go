package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/status"
)

type sessionsQuery struct {
	Holder string `query:"holder" doc:"List only those of this holder's name, or of this token's fingerprint."`
	OfBroadcast
	Paging
}

type historyQuery struct {
	Holder string `query:"holder" required:"true" doc:"A holder's name, or a token's fingerprint."`
	OfBroadcast
	Limit int `query:"limit" minimum:"1" maximum:"100" default:"20" doc:"The most sessions."`
}

type atSession struct {
	Session string `path:"session" pattern:"^[0-9a-f]{20}$" patternDescription:"the 20 digits that a list gives as session"`
}

func (a *api) addSessions() {
	add(a, huma.Operation{
		OperationID: "list-sessions", Method: http.MethodGet, Path: "/sessions", Summary: "List viewers' live sessions",
		Description: "The oldest come first. A session keeps its place when it migrates, so a walk through the pages has it once.",
	}, a.listSessions)
	add(a, huma.Operation{
		OperationID: "get-history", Method: http.MethodGet, Path: "/history", Summary: "Explain a complaint",
		Description: "These are a holder's latest sessions, live or ended, each with its events: edges, layers, freezes and their causes, and what its player has reported.",
	}, func(ctx context.Context, in *historyQuery) (history status.History, err error) {
		query := admin.SessionQuery{Broadcast: string(in.Broadcast), Limit: in.Limit}
		if query.Holder, err = holderKey(in.Holder); err != nil {
			return history, err
		}
		return a.fleet.Collector.History(ctx, query), nil
	})
	addRaw(a, huma.Operation{
		OperationID: "end-session", Method: http.MethodDelete, Path: "/sessions/{session}", Summary: "End one viewer's session",
		Description: "After a 204, no backup edge can take it over. Our players are told `by-operator`, and stop. The token stays good, so revoke that to keep out a viewer who reloads the page. After a 503 it may go on: send the request again.",
	}, func(ctx context.Context, in *atSession) (*struct{}, error) {
		return nil, a.fleet.EndSession(ctx, in.Session)
	})
}

// holderKey returns the key of a holder's name, a token or its fingerprint, or "" for none.
func holderKey(holder string) (string, error) {
	if holder == "" {
		return "", nil
	}
	who, err := token.ParseRevocation(holder)
	if err != nil {
		return "", signal.Refuse(signal.BadRequest, "holder: %v", err)
	}
	return who.Key(), nil
}

func (a *api) listSessions(ctx context.Context, in *sessionsQuery) (page status.Sessions, err error) {
	query := admin.SessionQuery{Broadcast: string(in.Broadcast), Limit: in.Limit}
	if query.Holder, err = holderKey(in.Holder); err != nil {
		return page, err
	}
	if started, id, _ := strings.Cut(in.After, "-"); in.After != "" {
		if query.After.Started, err = strconv.ParseInt(started, 10, 64); err != nil || id == "" {
			return page, signal.Refuse(signal.BadRequest, "after must be the next of a page of sessions")
		}
		query.After.ID = id
	}
	page, more := a.fleet.Collector.Sessions(ctx, query)
	if more {
		last := page.Sessions[len(page.Sessions)-1].Place()
		page.Next = fmt.Sprint(last.Started, "-", last.ID)
	}
	return page, nil
}
