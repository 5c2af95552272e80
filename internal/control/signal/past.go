package signal

import (
	"net/url"
	"strconv"
	"strings"
	"time"
)

// maxSenderNumber is over 500 years of Unix milliseconds. It leaves room above any number that a client states.
const maxSenderNumber = 1 << 44

// Past is what a sender says of its earlier offers, so that a retry does not pass for a new sender.
// The zero Past is that of a sender that has just begun.
type Past struct {
	Session string        // its first session; empty if it has had none
	Number  int64         // its place in the order of the stream's senders; zero if it has been given none
	Age     time.Duration // since it began
}

// Resume returns the value of resume= by which a sender's later offers state this past.
func (p Past) Resume() string { return p.Session + ":" + strconv.FormatInt(p.Number, 10) }

// ParsePast reads an offer's waited=MILLISECONDS, and its resume=SESSION:NUMBER or resume=SESSION,MILLISECONDS.
func ParsePast(query url.Values) (Past, error) {
	resume, waited := query.Get("resume"), query.Get("waited")
	age, err := parseAge(waited)
	if waited != "" && err != nil {
		return Past{}, Refuse(BadRequest, "waited= takes the milliseconds since the sender's first attempt")
	} else if resume == "" {
		return Past{Age: age}, nil
	}
	if session, text, _ := strings.Cut(resume, ":"); CheckName("session", session) == nil {
		if number, err := strconv.ParseInt(text, 10, 64); err == nil && number > 0 {
			return Past{Session: session, Number: min(number, maxSenderNumber), Age: age}, nil
		}
	}
	session, text, _ := strings.Cut(resume, ",")
	age, err = parseAge(text)
	if err != nil || CheckName("session", session) != nil {
		return Past{}, Refuse(BadRequest, "resume= takes the Spillway-Resume header of the sender's first answer")
	}
	return Past{Session: session, Age: age}, nil
}

func parseAge(milliseconds string) (time.Duration, error) {
	ms, err := strconv.ParseUint(milliseconds, 10, 40)
	return time.Duration(ms) * time.Millisecond, err
}
