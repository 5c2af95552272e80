package status

import (
	"fmt"
	"io"
)

// writeCapacity names the edges whose path has not been stated.
func (f Fleet) writeCapacity(w io.Writer) {
	var unknown []string
	for _, node := range f.Nodes {
		if node.Seats > 0 && node.Capacity == (Capacity{}) {
			unknown = append(unknown, node.Name)
		}
	}
	if len(unknown) > 0 {
		fmt.Fprintf(w, "Capacity unknown:\t%s (give --max-mbit and --max-packets)\n", shortList(unknown))
	}
}
