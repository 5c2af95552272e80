package run

import (
	"context"
	"time"

	"spillway.example/spillway/lab/record"
)

// gauge keeps the account of what the operating system charges a server, through its restarts.
type gauge struct {
	pid                 int           // the process that was last read
	cpu, kernel, queued time.Duration // what it had used and waited by then
	account             record.Node
}

// read notes the CPU used in the second before now, and the memory held now.
func (g *gauge) read(now record.Millis, pid int) {
	cpu, resident, err := usage(pid)
	if err != nil { // it has just ended
		return
	}
	kernel, queued, err := kernelAndQueue(pid)
	if err != nil {
		return
	}
	if pid != g.pid {
		g.cpu, g.kernel, g.queued = 0, 0, 0
	}
	if now > 0 {
		g.account.CPU.Add(now-record.Second, (cpu - g.cpu).Milliseconds())
		g.account.Kernel.Add(now-record.Second, (kernel - g.kernel).Milliseconds())
		g.account.Queued.Add(now-record.Second, max(0, queued-g.queued).Milliseconds()) // a thread that ends takes its count along
	}
	g.account.Memory.Raise(now, resident)
	g.pid, g.cpu, g.kernel, g.queued = pid, cpu, kernel, queued
}

// eachSecond calls do at every whole second of a run.
func eachSecond(ctx context.Context, start time.Time, do func(now record.Millis)) {
	for second := record.Millis(0); sleepUntil(ctx, start.Add(second.Duration())); second += record.Second {
		do(second)
	}
}
