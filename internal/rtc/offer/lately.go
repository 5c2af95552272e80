package offer

import (
	"strings"
	"sync/atomic"

	"spillway.example/spillway/internal/rtc/sdp"
)

// An audience has few kinds of browser, and all of one kind list the same formats. So the latest lists are read only once.

// longestKept is twice the payload lines of a browser's video section.
const longestKept = 10 << 10

// formatList is a copy of the text that carried reads, and what it made of that.
type formatList struct {
	sdp.Section
	carried []offered
}

// formatLists holds the latest, by their lengths.
var formatLists [61]atomic.Pointer[formatList]

// carriedLately returns what carried does. Nobody may change that.
func carriedLately(s sdp.Section) []offered {
	size := len(s.Payloads) + len(s.Formats)
	place := &formatLists[size%len(formatLists)]
	if known := place.Load(); known != nil && known.Kind == s.Kind && known.Formats == s.Formats && known.Payloads == s.Payloads {
		return known.carried
	}
	if size > longestKept || strings.Contains(string(s.Payloads), "a=ice-") { // Firefox has its credentials among those lines
		return carried(s)
	}
	own := sdp.Section{Kind: strings.Clone(s.Kind), Formats: strings.Clone(s.Formats), Payloads: sdp.Payloads(strings.Clone(string(s.Payloads)))}
	list := &formatList{own, carried(own)}
	place.Store(list)
	return list.carried
}
