package dial

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
)

// CheckSender asks a Spillway front door whether the token may publish at a WHIP endpoint, which has no query.
// It returns how many origins the fleet has. A refusal is a *RefusedError.
func (s Signaller) CheckSender(ctx context.Context, endpoint string) (origins int, err error) {
	response, err := s.do(ctx, http.MethodGet, endpoint+"?check", "", "")
	if err != nil {
		return 0, err
	}
	if origins, err = strconv.Atoi(response.header.Get("Spillway-Origins")); err != nil {
		return 0, fmt.Errorf("%s is not a front door of this release of Spillway", response.from.Host)
	}
	return origins, nil
}
