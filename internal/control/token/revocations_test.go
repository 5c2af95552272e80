package token_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// revoking is a verifier whose file of revocations a test rewrites.
type revoking struct {
	token.Verifier
	path string
}

func newRevoking(t testing.TB, content string) revoking {
	r := revoking{verifier(ours), filepath.Join(t.TempDir(), "revoked")}
	r.write(t, content)
	r.Revocations = testkit.Must(token.LoadRevocations(r.path))
	return r
}

func (r revoking) write(t testing.TB, content string) {
	if err := os.WriteFile(r.path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func (r revoking) refuses(shown string) bool {
	_, err := r.Check(shown, watchCup, now)
	return reason(err) == signal.Revoked
}

func signFor(holder string) string {
	return testkit.Must(token.SignFor(verifier(ours).Ring, holder, watchCup, now.Add(time.Hour)))
}

func TestTheFileReadsAsPeopleSaveAndTypeIt(t *testing.T) {
	zoe, bob := signFor("Zoë@example.com"), signFor("bob")
	for name, content := range map[string]string{
		"plain":               "Zoë@example.com\n",
		"capitals":            "ZOË@EXAMPLE.COM",
		"decomposed":          "Zoe\u0308@example.com",
		"notes":               "# bob is fine\n\n  Zoë@example.com\u00a0 # replaced by bob\n",
		"Windows":             "\ufeffann\r\nZoë@example.com\r\n",
		"PowerShell":          testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Zoë@example.com\r\n")),
		"a spreadsheet":       `"ann";` + "\r" + `"Zoë@example.com";`,
		"the token":           zoe,
		"its link":            "https://example.com/watch/cup#token=" + zoe + " # not " + bob,
		"after a setting":     "https://example.com/publish/cup/cam1#priority=1&token=" + zoe + "&muted",
		"after several":       "example.com/watch/cup?edge=a#streams=game,cam1&muted&amp;token=" + zoe + " # not " + bob,
		"after a route":       "https://cup.example/player#/live?token=" + zoe + " # not " + bob,
		"another key":         "https://cup.example/live#access_token=" + zoe,
		"no key":              "https://cup.example/live#" + zoe + "\t#" + bob,
		"after a space":       "https://example.com/watch/cup#title=the cup&token=" + zoe,
		"a spaced route":      "https://example.com/event#/Tidewater Cup/live?token=" + zoe,
		"a link in a setting": "https://h.example/app#title=Big Final&back=https://x.example/&token=" + zoe,
		"a second fragment":   "https://h.example/app#title=Big Final#token=" + zoe,
		"a comma":             "https://h.example/app#seat=A 12,token=" + zoe,
		"a close note":        "Zoë@example.com#" + bob + "\nshop/7#hers too\nshop/8 #" + bob,
		"a fragment":          "#streams=game&token=" + zoe,
		"a wrapped link":      "<https://mail.example.com/?url=https%3A%2F%2Fexample.com%2Fwatch%2Fcup%23token%3D" + zoe + ">.",
		"struck out":          zoe + "\n#https://example.com/watch/cup?edge=a&token=" + bob + "\n#" + bob + "\n",
		"its fingerprint":     testkit.Must(verifier(ours).Check(zoe, watchCup, now)).Token,
	} {
		r := newRevoking(t, content)
		if problem := r.Revocations.Problem(); problem != nil || !r.refuses(zoe) || r.refuses(bob) {
			t.Errorf("%s: Zoë is refused: %v, bob: %v, problem: %v", name, r.refuses(zoe), r.refuses(bob), problem)
		}
	}
}

func TestLinesThatAReleaseObeyedStillRevoke(t *testing.T) {
	quoted := signFor("bob")
	for line, revoked := range map[string]string{
		"crew/ann# old link https://example.com/watch/cup#token=" + quoted:                  signFor("crew/ann"),
		"https://id.example.com/u/7#old link https://example.com/watch/cup#token=" + quoted: signFor("https://id.example.com/u/7"),
		"crew/ann#" + quoted:                           signFor("crew/ann"),
		"https://id.example.com/u/7# leaked " + quoted: signFor("https://id.example.com/u/7"),
		"https://id.example.com/ann#reason=chargeback, see https://example.com/watch/cup#token=" + quoted: signFor("https://id.example.com/ann"),
		"https://id.example.com/ann#reason=leak token=" + quoted:                                          signFor("https://id.example.com/ann"),
		"ann-" + quoted: quoted,
		"-" + quoted:    quoted,
	} {
		if r := newRevoking(t, line+"\n"); !r.refuses(revoked) || r.Revocations.Len() != 1 {
			t.Errorf("%.30s: refused %v, of %d entries", line, r.refuses(revoked), r.Revocations.Len())
		}
	}
}

func TestABadLineIsReportedAndLetsNobodyBackIn(t *testing.T) {
	ann, bob, cy := signFor("ann"), signFor("bob"), signFor("cy")
	for _, bad := range []string{
		"ann replaced by cy", "ann, cy", "Zo\xeb", cy[:len(cy)-3], cy + " " + ann,
		cy[:40], "ann" + cy, "https://cup.example/live#" + cy[:len(cy)-3],
		strings.Repeat("a", 129), testkit.Must(token.Verifier{Ring: verifier(ours).Ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1"}, token.Ticket{}, now)),
	} {
		r := newRevoking(t, "ann\n")
		r.write(t, "bob\n"+bad)
		changed, err := r.Revocations.Reload()
		if !changed || err == nil || !strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), "eyJ") {
			t.Errorf("%q: changed %v, error %v", bad, changed, err)
		}
		if !r.refuses(ann) || !r.refuses(bob) || r.refuses(cy) {
			t.Errorf("%q: refused are ann %v, bob %v, cy %v", bad, r.refuses(ann), r.refuses(bob), r.refuses(cy))
		}
		if _, err := token.LoadRevocations(r.path); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: a node that starts, and so has no earlier list: %v", bad, err)
		}
		r.write(t, "bob\n")
		testkit.Must(r.Revocations.Reload())
		if _, err := r.Revocations.Reload(); err != nil || r.refuses(ann) {
			t.Errorf("%q: once it is mended, ann is refused: %v, error: %v", bad, r.refuses(ann), err)
		}
	}
}

func TestAFileThatHasGoneLetsNobodyBackIn(t *testing.T) {
	r := newRevoking(t, "ann\n")
	if err := os.Remove(r.path); err != nil {
		t.Fatal(err)
	}
	if changed, err := r.Revocations.Reload(); changed || err == nil || !r.refuses(signFor("ann")) {
		t.Errorf("changed %v, error %v", changed, err)
	}
	if _, err := token.LoadRevocations(r.path); err == nil {
		t.Error("a node could start without it")
	}
	r.write(t, "ann\n")
	if changed, err := r.Revocations.Reload(); changed || err != nil {
		t.Errorf("once it is back: changed %v, error %v", changed, err)
	}
}

func TestAFileThatIsReadWhileItIsCopiedLetsNobodyBackIn(t *testing.T) {
	r := newRevoking(t, "ann\nbob\n")
	for _, part := range []string{"", "ann\nb", "ann\nbob\ncy\n"} {
		r.write(t, part)
		if _, err := r.Revocations.Reload(); !r.refuses(signFor("bob")) || (err != nil) != (part == "ann\nb") {
			t.Errorf("%q: bob is refused: %v, error: %v", part, r.refuses(signFor("bob")), err)
		}
	}
	if testkit.Must(r.Revocations.Reload()); r.Revocations.Len() != 3 {
		t.Errorf("%d entries are in force once it is whole", r.Revocations.Len())
	}
}

// settle reads the file until its content has taken full effect, and returns its problem.
func (r revoking) settle(t testing.TB, content string) (err error) {
	r.write(t, content)
	for range 3 {
		_, err = r.Revocations.Reload()
	}
	return err
}

func TestANameThatIsCutShortThrowsNobodyOut(t *testing.T) {
	r := newRevoking(t, "buyer-1001\nbuyer-1234\n")
	if err := r.settle(t, "buyer-1001\nbuyer-12"); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("a copy that stands still: %v", err)
	}
	if r.refuses(signFor("buyer-12")) || !r.refuses(signFor("buyer-1234")) {
		t.Error("a copy that stands still changed who is refused")
	}
	r.write(t, "buyer-1001\nbuyer-1234\nbuyer-88")
	if testkit.Must(r.Revocations.Reload()); r.refuses(signFor("buyer-88")) {
		t.Error("a new name is in force before its end has come")
	}
	if testkit.Must(r.Revocations.Reload()); !r.refuses(signFor("buyer-88")) {
		t.Error("a file that was saved with no last line end is not in force at its second reading")
	}
}

func TestNamesThatAreJoinedAreReportedAndLetNobodyBackIn(t *testing.T) {
	for _, joined := range []string{"cy\nbobann  # a note\n", "cy\nbobann\ndee\n"} {
		r := newRevoking(t, "cy\nbob")
		if err := r.settle(t, joined); err == nil || !strings.Contains(err.Error(), "line 2") || !r.refuses(signFor("bob")) {
			t.Errorf("%q: bob is refused: %v, error: %v", joined, r.refuses(signFor("bob")), err)
		}
		if err := r.settle(t, "cy\nbob # a note\nann"); err != nil || !r.refuses(signFor("ann")) {
			t.Errorf("%q, once it is mended: %v", joined, err)
		}
		if err := r.settle(t, "cy\n"); err != nil || r.Revocations.Len() != 1 {
			t.Errorf("%q, once both are let back in: %d entries, %v", joined, r.Revocations.Len(), err)
		}
	}
}

func TestATokenIsFoundHoweverItsJSONIsSpelt(t *testing.T) {
	for _, spelling := range []string{"{%s}", "{\n  %s\n}", "{ %s }", " {\t%s}\n"} {
		shown := signOutside(fmt.Sprintf(spelling, `"alg":"HS256"`), fmt.Sprintf(spelling, `"action":"watch","broadcast":"cup","exp":4000000000`))
		if !newRevoking(t, shown+"\n").refuses(shown) {
			t.Errorf("%q is not revoked", spelling)
		}
	}
}

func TestTokensThatAreSignedTogetherAreRevokedApart(t *testing.T) {
	one, other := signFor(""), signFor("")
	if r := newRevoking(t, one); !r.refuses(one) || r.refuses(other) {
		t.Errorf("refused are the one %v, the other %v", r.refuses(one), r.refuses(other))
	}
}

func TestATicketGoesWithItsHolder(t *testing.T) {
	r, ann := newRevoking(t, ""), signFor("ann")
	text := testkit.Must(token.Verifier{Ring: r.Ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1", Holder: testkit.Must(r.Check(ann, watchCup, now))}, token.Ticket{}, now))
	ticket := r.ReadTicket(text, "cup", now)
	r.write(t, "ann\n")
	testkit.Must(r.Revocations.Reload())
	if got := r.ReadTicket(text, "cup", now); ticket.Edge != "edge-1" || got != (token.Ticket{}) {
		t.Errorf("it read as %+v, and then as %+v", ticket, got)
	}
	if _, _, err := r.CheckViewer(ann, ticket, "cup", now.Add(2*time.Hour)); reason(err) != signal.Revoked {
		t.Errorf("a move on the expired token: %v", err)
	}
}

func TestASubjectThatIsNoNameLeavesTheFingerprint(t *testing.T) {
	shown := signFor("Ann \x1b[2J")
	holder := testkit.Must(verifier(ours).Check(shown, watchCup, now))
	if holder.Name != "" || !newRevoking(t, holder.String()).refuses(shown) {
		t.Errorf("the holder is %+v", holder)
	}
}

// The files in testdata were made by each release's own program, and must never be made again.
func storedTokens(release string) (*secret.Ring, map[string]token.Scope) {
	tokens := map[string]token.Scope{}
	for line := range strings.Lines(string(testkit.Must(os.ReadFile("testdata/" + release + ".tokens")))) {
		fields := strings.Fields(line)
		tokens[fields[2]] = token.Scope{Action: token.Action(fields[0]), Broadcast: fields[1], Stream: "cam1"}
	}
	return testkit.Must(secret.Load("testdata/" + release + ".key")), tokens
}

func TestTheRevocationsOfReleaseB88c99bStillHold(t *testing.T) {
	ring, tokens := storedTokens("b88c99b")
	revoked := token.Verifier{Ring: ring, Revocations: testkit.Must(token.LoadRevocations("testdata/b88c99b.revoked"))}
	for stored, scope := range tokens {
		if _, err := revoked.Check(stored, scope, now); reason(err) != signal.Revoked || revoked.Revocations.Len() != len(tokens) {
			t.Errorf("%+v, among %d entries: %v", scope, revoked.Revocations.Len(), err)
		}
	}
}

func TestTheSecretsAndTokensOfEarlierReleasesStillWork(t *testing.T) {
	for _, release := range []string{"cb59949", "b88c99b"} {
		t.Run(release, func(t *testing.T) { checkStoredTokens(t, release) })
	}
}

func checkStoredTokens(t *testing.T, release string) {
	ring, tokens := storedTokens(release)
	for stored, scope := range tokens {
		holder, err := token.Verifier{Ring: ring}.Check(stored, scope, now)
		if err != nil {
			t.Errorf("%+v: %v", scope, err)
		}
		revoked := token.Verifier{Ring: ring, Revocations: newRevoking(t, holder.String()).Revocations}
		if _, err := revoked.Check(stored, scope, now); reason(err) != signal.Revoked {
			t.Errorf("%+v, revoked as %s: %v", scope, holder, err)
		}
	}
}

func FuzzRevocations(f *testing.F) {
	f.Add("bob # a note\r\n\"cy\";\n" + signFor("dee"))
	f.Fuzz(func(t *testing.T, more string) {
		if len(more) > 1<<16 {
			t.Skip()
		}
		r := newRevoking(t, "")
		problem := r.settle(t, "ann\n"+more)
		if !r.refuses(signFor("ann")) || r.Revocations.Check(signal.Holder{}) != nil {
			t.Error("other lines changed the meaning of the first, or revoked public viewers")
		}
		loaded, err := token.LoadRevocations(r.path)
		if bad := problem != nil && !token.IsDoubt(problem); bad != (err != nil) || !bad && loaded.Digest() != r.Revocations.Digest() {
			t.Errorf("a node that runs has %v and says %v; one that starts has %v and says %v", r.Revocations.Entries(), problem, loaded.Entries(), err)
		}
	})
}

func TestANameMayBeginWithAnyOfItsCharacters(t *testing.T) {
	for _, name := range []string{"+491701234567", "-Nx3kQ_7bV2", "@ann", "/buyers/7"} {
		if err := token.CheckName(name); err != nil || !newRevoking(t, name+"\n").refuses(signFor(name)) {
			t.Errorf("%s cannot be revoked: %v", name, err)
		}
	}
}

func TestPlainTextAtTheEndOfAFileInUTF16IsReported(t *testing.T) {
	saved := testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("bob\r\n"))
	r := newRevoking(t, saved)
	if err := r.settle(t, saved+"ann\n"); err == nil || !strings.Contains(err.Error(), "UTF-16") || !r.refuses(signFor("bob")) {
		t.Errorf("bob is refused: %v, error: %v", r.refuses(signFor("bob")), err)
	}
}

func TestUTF16MayEndInTheByteOfALineEnd(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		for _, name := range []string{"રાજ", "ਅਮਨ", "ਸਰ", "井上", "村上"} {
			r := newRevoking(t, testkit.Must(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("ann\r\n"+name)))
			ambiguous := order == unicode.BigEndian && name == "村上" // its bytes are also "gQN\n"
			if err := r.Revocations.Problem(); !r.refuses(signFor("ann")) || !r.refuses(signFor(name)) || (err != nil) != ambiguous {
				t.Errorf("%s: %v are in force, problem: %v", name, r.Revocations.Entries(), err)
			}
		}
	}
}

func TestANameThatRunsIntoANoteIsReported(t *testing.T) {
	for _, saved := range []string{"cy\nbob   # posted his link", "cy\n# the end"} {
		for _, added := range []string{"ann\n", "ann   # her link leaked\ndee\n", signFor("ann") + "\n"} {
			r := newRevoking(t, saved)
			if err := r.settle(t, saved+added); err == nil || !strings.Contains(err.Error(), "line 2") {
				t.Errorf("%q: %v", saved+added, err)
			}
			if err := r.settle(t, saved+"\n"+added); err != nil {
				t.Errorf("%q, once it is split: %v", saved+added, err)
			}
		}
		if err := newRevoking(t, saved).settle(t, saved+" again"); err != nil {
			t.Errorf("a longer note: %v", err)
		}
	}
}

func TestAListThatIsNeverTheSameTwiceTakesEffect(t *testing.T) {
	r := newRevoking(t, "bob\ncy\n")
	for i := range 2 {
		r.write(t, fmt.Sprintf("# export %d\nbob\nann", i))
		testkit.Must(r.Revocations.Reload())
	}
	if !r.refuses(signFor("ann")) || r.refuses(signFor("cy")) {
		t.Errorf("%v are in force", r.Revocations.Entries())
	}
}

func TestANameThatLooksLikeALinkIsInForce(t *testing.T) {
	for _, c := range []struct {
		line, name string
		doubted    bool
	}{
		{"tickets:cup/watch/1042", "tickets:cup/watch/1042", false},
		{`"https://shop.example/watch/1042"`, "https://shop.example/watch/1042", false},
		{"https://example.com/watch/cup", "https://example.com/watch/cup", true},
		{"example.com/watch/cup#streams=game", "example.com/watch/cup", true},
		{"https://id.example/7#or is it " + signFor("cy"), "https://id.example/7", true},
		{"https://id.example/7 #leaked " + signFor("cy"), "https://id.example/7", false},
	} {
		r := newRevoking(t, "ann\n"+c.line+"\n")
		err := r.settle(t, "bob\n"+c.line+"\n")
		if !r.refuses(signFor(c.name)) || r.refuses(signFor("ann")) || (err != nil) != c.doubted || c.doubted && !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: %v are in force, problem: %v", c.line, r.Revocations.Entries(), err)
		}
	}
}

func TestAFileThatIsCopiedAgainIsNewer(t *testing.T) {
	r, later := newRevoking(t, "ann\n"), time.Now().Add(time.Hour).Truncate(time.Second)
	testkit.Must(0, os.Chtimes(r.path, later, later))
	if testkit.Must(r.Revocations.Reload()); !r.Revocations.Modified().Equal(later) {
		t.Errorf("it was written at %v, not %v", later, r.Revocations.Modified())
	}
}
