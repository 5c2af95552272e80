package api

import (
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/signal"
)

// problem is a refusal in the form that a front door gives too.
type problem signal.Problem

func (p *problem) Error() string { return p.Detail }

// GetStatus implements huma.StatusError.
func (p *problem) GetStatus() int { return p.Status }

// ContentType implements huma.ContentTypeFilter.
func (*problem) ContentType(string) string { return "application/problem+json" }

func asProblem(refusal *signal.Refusal) *problem {
	code := refusal.Reason.Status()
	return &problem{Type: "about:blank", Title: http.StatusText(code), Status: code, Reason: refusal.Reason, Detail: refusal.Detail}
}

// useProblems has huma give its own refusals in that form. It has one such setting for a whole process.
var useProblems = sync.OnceFunc(func() {
	huma.NewError = func(code int, message string, causes ...error) huma.StatusError {
		const mostCauses = 5
		reason, details := signal.BadRequest, []string{}
		if code == http.StatusRequestEntityTooLarge {
			reason = signal.TooLarge
		} else if code >= http.StatusInternalServerError {
			reason = signal.Unavailable
		}
		for _, cause := range causes[:min(len(causes), mostCauses)] {
			if detailer, ok := cause.(huma.ErrorDetailer); ok { // its value is left out, since that may be a token
				detail := detailer.ErrorDetail()
				details = append(details, fmt.Sprintf("%.70s: %.200s", detail.Location, detail.Message))
			} else if cause != nil {
				details = append(details, fmt.Sprintf("%.200v", cause))
			}
		}
		if len(details) > 0 {
			message = "nothing was changed: " + strings.Join(details, "; ")
		}
		return asProblem(signal.Refuse(reason, "%s", message))
	}
})
