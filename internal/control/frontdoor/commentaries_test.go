package frontdoor

import (
	"fmt"
	"strings"
	"testing"

	"spillway.example/spillway/internal/media"
)

func TestACommentaryIsAudioAloneThatIsNamedForItsLanguage(t *testing.T) {
	for _, c := range []struct{ video, audio, want string }{
		{"game v1.0", "game.es game.pt-BR game.3 game.es.4 v1.0.de", "[{game.es es game} {game.pt-BR pt-BR game} {game.3 3 game} {game.es.4 es.4 game} {v1.0.de de v1.0}]"},
		{"game", "en zh-Hant", "[{en en } {zh-Hant zh-Hant }]"},
		{"game game.de fr", "mic fx crowd other.es game.stadium", "[]"},
		{"", "en es", "[]"},
		{"", "game.es game.fr game.pt-BR talk.de", "[{game.fr fr game.es} {game.pt-BR pt-BR game.es}]"},
		{"", "mic.1 mic.2 room.mic room.mix", "[]"},
	} {
		var audioOnly []media.StreamID
		for stream := range strings.FieldsSeq(c.audio) {
			audioOnly = append(audioOnly, media.StreamID{Broadcast: "cup", Stream: stream})
		}
		if got := fmt.Sprint(Commentaries("cup", strings.Fields(c.video+" "+c.audio), audioOnly)); got != c.want {
			t.Errorf("%q and %q give %s", c.video, c.audio, got)
		}
	}
}
