package recording

import (
	"strconv"
	"strings"
)

// fieldScanner reads a comment's fields in their order, and stops at the first that is wrong. fmt.Sscanf would take seconds for a long recording.
type fieldScanner struct {
	rest   string
	failed bool
}

// next returns the value of the field that has the given start, such as "take=".
func (f *fieldScanner) next(start string) string {
	field, rest, _ := strings.Cut(f.rest, ",")
	if value, ok := strings.CutPrefix(field, start); ok && !f.failed {
		f.rest = rest
		return value
	}
	return ""
}

func scanNumber[T ~int | ~int64 | ~uint32](f *fieldScanner, start string, number *T) {
	value, err := strconv.ParseInt(f.next(start), 10, 64)
	if f.failed = err != nil; !f.failed {
		*number = T(value)
	}
}

func scanBool(f *fieldScanner, start string, flag *bool) {
	value, err := strconv.ParseBool(f.next(start))
	*flag, f.failed = value, err != nil
}

// scan reads segmentFields, and reports whether those are whole that release 0.7.0 wrote.
func (s *plainEntry) scan(fields string) (whole bool) {
	f := &fieldScanner{rest: fields}
	scanNumber(f, "take=", &s.span)
	scanNumber(f, "publication=", &s.publication)
	scanNumber(f, "start=", &s.start)
	scanNumber(f, "end=", &s.end)
	scanNumber(f, "bytes=", &s.bytes)
	scanBool(f, "key=", &s.independent)
	whole = !f.failed
	scanNumber(f, "idle=", &s.idle)
	scanNumber(f, "ahead=", &s.ahead)
	f.next("late=")
	f.next("lacked=")
	scanNumber(f, "crc32=", &s.checksum)
	return whole
}
