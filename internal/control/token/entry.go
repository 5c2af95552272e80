package token

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// signatureLength is that of HS256, in base64.
const signatureLength = 43

var (
	// linkFragment begins at a # that is a link's own, and no note's: its settings lead to a token.
	linkFragment = regexp.MustCompile(`^#(?:[\w.;-]*(?:=[^\s#&]*)?&)*(?:amp;)?token=`)
	// dotted finds all that might be a token.
	dotted = regexp.MustCompile(`[\w.-]+`)
	// spacedNote is a note wherever it stands, since a link has no space before its #.
	spacedNote = regexp.MustCompile(`[\s\pZ]#.*`)
	// lastWord is what follows the last space.
	lastWord = regexp.MustCompile(`[\s\pZ]([^\s\pZ]*)$`)
	// linkStart tells a link from a holder's name that has a slash.
	linkStart = regexp.MustCompile(`(?:://|(?:\.\w+|:\d+)/|/(?:watch|publish)/)`)
	// doorPath finds a name that may be one of our links. A holder's name may be a URL too.
	doorPath = regexp.MustCompile(`^(?:https?://|[\w.-]+(?:\.\w+|:\d+)/)(?:.*/)?(?:watch|publish|whep|whip)/`)
)

// parseEntry returns a line's key, or "" if it has none. The entry is open if it is a name that runs to the end
// of the line, so that more text would make it another. It may come with a Doubt. Errors never quote the line, which may hold a token.
func parseEntry(line string) (entry string, open bool, err error) {
	text := cutNote(line)
	if token, err := findToken(text); err != nil {
		return "", false, err
	} else if token != "" {
		return fingerprint(token), false, nil
	}
	// A spreadsheet's column comes with quotes and separators.
	switch name := strings.TrimSpace(strings.Trim(strings.TrimSpace(text), `"',;`)); {
	case name == "":
		return "", false, nil
	case strings.Contains(name, ".eyJ"):
		return "", false, errNotOneToken
	case !isName(name):
		return "", false, errors.New("give one name or token a line, in UTF-8, and begin a note with #")
	default:
		if doorPath.MatchString(strings.TrimSpace(text)) {
			err = Doubt("it counts as a holder's name, but looks like a link that has no token; put it in quotes if it is a name")
		} else if strings.Contains(name, "://") && hasToken(spacedNote.ReplaceAllString(line, "")) {
			err = Doubt("it counts as a holder's name, and the token after its # as a note; put a space before the # if so, or else give the token alone")
		}
		return key(name), text == line && strings.HasSuffix(line, name), err
	}
}

// cutNote cuts at the first # that does not lead a link on to its token.
func cutNote(line string) string {
	if before, _, _ := strings.Cut(line, "#"); linkStart.MatchString(before) && !hasToken(before) && leadsOn(untilToken(line[len(before):])) {
		if link := spacedNote.ReplaceAllString(line, ""); hasToken(link) && !linkFragment.MatchString(line[len(before):]) {
			return link
		}
	}
	for i := range len(line) {
		if line[i] == '#' && !linkFragment.MatchString(line[i:]) {
			return line[:i]
		}
	}
	return line
}

// leadsOn reports whether the text from a # up to a token is the rest of a link. After a space in a route or a
// setting, a link goes on to its next setting. A note goes on with a link of its own, or with the token alone.
func leadsOn(text string) bool {
	word := lastWord.FindStringSubmatch(text)
	if word == nil {
		return true
	}
	if own := linkStart.FindStringIndex(word[1]); own != nil {
		return strings.ContainsAny(word[1][:own[0]], "?&#")
	}
	return strings.ContainsAny(word[1], "?&#,;")
}

// untilToken cuts the text at the first word that holds a token.
func untilToken(text string) string {
	for _, span := range dotted.FindAllStringIndex(text, -1) {
		if hasToken(text[span[0]:span[1]]) {
			return text[:span[0]]
		}
	}
	return text
}

// hasToken reports whether the text holds a token, or a part of one.
func hasToken(text string) bool {
	token, err := findToken(text)
	return token != "" || err != nil
}

var errNotOneToken = errors.New("give one whole token a line")

// findToken returns the token that stands anywhere in the text, or "" if there is no part of one.
func findToken(text string) (token string, err error) {
	if plain, err := url.PathUnescape(text); err == nil { // mail and chat wrap a link in one of their own
		text = plain
	}
	for _, word := range dotted.FindAllString(text, -1) {
		parts := strings.Split(word, ".")
		for i, part := range parts {
			if parts[i] = headerIn(part); parts[i] == "" {
				continue
			}
			if token != "" || len(parts) < i+3 || !hasMember(parts[i+1], "action") || len(parts[i+2]) != signatureLength && !signedPublicly(parts[i]) {
				return "", errNotOneToken
			}
			token = strings.Join(parts[i:i+3], ".")
		}
	}
	return token, nil
}

// headerIn returns the token's header that ends a word, after any label and hyphen, or "".
func headerIn(word string) string {
	for more := true; more; _, word, more = strings.Cut(word, "-") {
		if hasMember(word, "alg") {
			return word
		}
	}
	return ""
}

// hasMember reports whether a part of a JWT is a JSON object with a member of that name.
func hasMember(part, name string) bool {
	// It reads no further than the first mistake, since every suffix of a word may be tried.
	text := json.NewDecoder(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(part)))
	var members map[string]json.RawMessage
	if text.Decode(&members) != nil {
		return false
	}
	if _, err := text.Token(); !errors.Is(err, io.EOF) {
		return false
	}
	for member := range members {
		if strings.EqualFold(member, name) { // as claims are read
			return true
		}
	}
	return false
}

// key makes names equal that look so to the person who types them.
func key(name string) string { return norm.NFC.String(cases.Fold().String(name)) }
