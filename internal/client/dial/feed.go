package dial

import (
	"context"
	"net/http"
	"net/url"
)

// ReportFeed posts what a gateway says of a feed. The fleet's name for the feed is empty at first, and is then the one that this has returned.
func (s Signaller) ReportFeed(ctx context.Context, endpoint, name string, report []byte) (string, error) {
	response, err := s.do(ctx, http.MethodPost, endpoint+"?feed="+url.QueryEscape(name), "application/json", string(report))
	if err != nil {
		return name, err
	}
	return response.header.Get("Spillway-Feed"), nil
}
