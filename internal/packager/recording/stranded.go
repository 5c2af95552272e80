package recording

import (
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Stranded describes a spool that no packager uses, and that has segments which its store lacks.
type Stranded struct {
	Path   string
	Bytes  int64
	Oldest time.Time // when the first of them was written
}

// FindStranded returns those of some spools. It waits for the disk.
func FindStranded(spools []string) (found []Stranded) {
	for _, path := range spools {
		s := Stranded{Path: path}
		ids, _ := foldersOf(path) // one that has gone has none
		for _, id := range ids {
			folder := folderOf(path, id)
			if _, size, _ := journalSizes(folder); (ripe{path: folder, size: size}).announced() || strings.HasPrefix(id.Stream, clearedPrefix) {
				continue
			}
			files, _ := os.ReadDir(folder)
			for _, file := range files {
				if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) == ".m4s" {
					if s.Bytes += info.Size(); s.Oldest.IsZero() || info.ModTime().Before(s.Oldest) {
						s.Oldest = info.ModTime()
					}
				}
			}
		}
		if s.Bytes > 0 {
			found = append(found, s)
		}
	}
	return found
}

// Succeed has a new directory answer for the time that a stranded spool holds, so that its recordings name what they lack.
func (r *Recorder) Succeed(s Stranded) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if since := s.Oldest.Add(-unstoredFor); r.isNew && since.Before(r.since) {
		r.since, r.isNew, r.accountedAt = since, false, s.Oldest
	}
}
