//go:build !linux

package hostcheck

import "errors"

func readQueueDrops() (map[queueID]uint32, error) { return nil, errors.ErrUnsupported }
