package timed

import "spillway.example/spillway/internal/media"

func (m Message) Unit() []byte { return m.unit() }

func (w *Writer) Newest() media.Position { return w.newest }
