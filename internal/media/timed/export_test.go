package timed

import "spillway.example/spillway/internal/media"

func (m Message) Unit() []byte { return m.units()[0] }

func (w *Writer) Newest() media.Position { return w.newest }
