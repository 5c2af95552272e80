package bulletin

import "strings"

// List is what a bulletin says.
type List struct {
	Streams []Stream // the live ones, in the order of GET /streams
	Partial bool     // a part of the fleet is out of reach, and may have others
}

// Stream is a live stream. Language and Of are as in GET /streams, and empty unless it is a commentary.
type Stream struct{ Name, Language, Of string }

// String returns the list's text, such as "game,cam1,game.es:es:game". That of a partial list begins with a question mark.
func (l List) String() string {
	items := make([]string, len(l.Streams))
	for i, s := range l.Streams {
		items[i] = strings.TrimRight(s.Name+":"+s.Language+":"+s.Of, ":")
	}
	if l.Partial {
		return "?" + strings.Join(items, ",")
	}
	return strings.Join(items, ",")
}

// Parse is the reverse of String. It skips any further fields of a stream, which a later release may add.
func Parse(text string) (l List) {
	text, l.Partial = strings.CutPrefix(text, "?")
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		fields := strings.Split(item+"::", ":")
		l.Streams = append(l.Streams, Stream{fields[0], fields[1], fields[2]})
	}
	return l
}
