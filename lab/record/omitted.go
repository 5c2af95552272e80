package record

import "fmt"

// Omitted stands for viewers whose accounts did not fit their shard's record.
type Omitted struct {
	Viewers  int       `json:"viewers"`
	Findings []Finding `json:"findings"` // one for each promise, in order
	// Flaws counts theirs by Flaw.Class.
	Flaws map[string]int `json:"flaws,omitempty"`
}

// Finding is what those viewers' accounts held for one promise.
type Finding struct {
	Checked  int64       `json:"checked"`
	Broken   int         `json:"broken"`
	Evidence []Violation `json:"evidence,omitempty"` // the earliest violations
}

// Audience returns how many viewers the record speaks for, with an account or without.
func (r *Record) Audience() int {
	viewers := len(r.Viewers)
	for _, omitted := range r.Omitted {
		viewers += omitted.Viewers
	}
	return viewers
}

// Violation is one instance of a broken promise.
type Violation struct {
	At     Millis `json:"at"`
	Who    string `json:"who"`
	Edge   string `json:"edge,omitempty"`
	Stream string `json:"stream,omitempty"`
	Frame  int64  `json:"frame,omitempty"`
	What   string `json:"what"`
}

func (v Violation) String() string {
	s := fmt.Sprintf("at %.3f s, %s", v.At.Seconds(), v.Who)
	if v.Edge != "" {
		s += " on " + v.Edge
	}
	if v.Stream != "" {
		s += ", " + v.Stream
	}
	if v.Frame != 0 {
		s += fmt.Sprintf(" frame %d", v.Frame)
	}
	return s + ": " + v.What
}
