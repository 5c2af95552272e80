package api

import (
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

// Paging is the part of a list's query that chooses the page.
type Paging struct {
	After string `query:"after" maxLength:"400" doc:"The next of the page before."`
	Limit int    `query:"limit" minimum:"1" maximum:"5000" default:"200" doc:"The most items on the page."`
}

// pageOf sorts a whole list by a key that tells its items apart, and cuts a page from it.
func pageOf[Item any](all []Item, key func(Item) string, paging Paging, unreached []string) ([]Item, status.Page) {
	all = append([]Item{}, all...)
	slices.SortFunc(all, func(a, b Item) int { return strings.Compare(key(a), key(b)) })
	page := status.Page{Total: len(all), Unreached: unreached}
	items := slices.DeleteFunc(all, func(item Item) bool { return key(item) <= paging.After })
	if len(items) > paging.Limit {
		items = items[:paging.Limit]
		page.Next = key(items[len(items)-1])
	}
	return items, page
}

// name is that of a broadcast or a stream.
type name string

// Resolve implements huma.ResolverWithPath.
func (n name) Resolve(_ huma.Context, path *huma.PathBuffer) []error {
	where := path.String()
	if err := signal.CheckName(where[strings.LastIndex(where, ".")+1:], string(n)); err != nil && n != "" && n != audience.Other {
		return []error{&huma.ErrorDetail{Location: where, Message: signal.AsRefusal(err).Detail}}
	}
	return nil
}

// InBroadcast is the part of a path that names a broadcast.
type InBroadcast struct {
	Broadcast name `path:"broadcast"`
}

// OfBroadcast is the part of a list's query that narrows it.
type OfBroadcast struct {
	Broadcast name `query:"broadcast" doc:"List only this broadcast's."`
}
