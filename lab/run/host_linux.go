package run

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usage returns a process's user and kernel time so far, and its resident bytes.
func usage(pid int) (cpu time.Duration, resident int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), int64(stat.ResidentMemory()), err
}

// kernelAndQueue returns a process's kernel time so far, and how long its threads have waited for a core.
func kernelAndQueue(pid int) (kernel, queued time.Duration, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, statErr := process.Stat()
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil { // or else the thread has just ended
			queued += time.Duration(times.WaitingNanoseconds)
		}
	}
	inKernel := procfs.ProcStat{STime: stat.STime}
	return time.Duration(inKernel.CPUTime() * float64(time.Second)), queued, errors.Join(statErr, err)
}

// freePorts returns how many ports the kernel gives out to sockets that name none, or zero if it does not say.
func freePorts() int {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	ends, _ := system.SysctlInts("net.ipv4.ip_local_port_range")
	if len(ends) != 2 {
		return 0
	}
	return ends[1] - ends[0] + 1
}

// socketDrops counts the datagrams that overflowed this process's open IPv4 sockets.
func socketDrops() (int64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	self, err := system.Self()
	if err != nil {
		return 0, err
	}
	own, ownErr := self.FileDescriptorTargets()
	sockets, err := system.NetUDP()
	var drops int64
	for _, socket := range sockets {
		if socket.Drops != nil && *socket.Drops > 0 && slices.Contains(own, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			drops += int64(*socket.Drops)
		}
	}
	return drops, errors.Join(ownErr, err)
}

// allowedCores lists the cores that a process may run on. Zero is this one.
func allowedCores(pid int) ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// confineSelf moves every thread of this process to the given cores. Later threads inherit them.
func confineSelf(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = unix.SchedSetaffinity(id, &set)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

// readCounters reads the whole machine's use of its cores, its memory and one network interface.
func readCounters(device string) (counters, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return counters{}, err
	}
	stat, statErr := system.Stat()
	memory, memoryErr := system.Meminfo()
	devices, devicesErr := system.NetDev()
	if err := errors.Join(statErr, memoryErr, devicesErr); err != nil {
		return counters{}, err
	}
	d := devices[device]
	c := counters{
		busy: map[int]time.Duration{}, stolen: map[int]time.Duration{}, disk: map[int]time.Duration{},
		sent: int64(d.TxBytes), received: int64(d.RxBytes),
		packets: int64(d.TxPackets + d.RxPackets), dropped: int64(d.TxDropped + d.RxDropped),
		backlogDropped: int64(devices["lo"].RxDropped),
	}
	for core, t := range stat.CPU {
		c.busy[int(core)] = time.Duration((t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal) * float64(time.Second))
		c.disk[int(core)] = time.Duration(t.Iowait * float64(time.Second))
		c.stolen[int(core)] = time.Duration(t.Steal * float64(time.Second))
	}
	if total, free := memory.MemTotalBytes, memory.MemAvailableBytes; total != nil && free != nil {
		c.memoryTotal, c.memoryUsed = int64(*total), int64(*total-*free)
	}
	return c, nil
}

// startIdle starts a command that has one core whenever nothing else wants it, and dies with the lab.
func startIdle(command *exec.Cmd, core int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	var set unix.CPUSet
	set.Set(core)
	pid := command.Process.Pid
	return errors.Join(unix.SchedSetaffinity(pid, &set), unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
}
