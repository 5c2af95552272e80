package phases

import (
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// Time is what machines' cores did, as shares of all their time. The shares before Queued add up to one.
type Time struct {
	Computing float64 // edges, outside the kernel
	Sending   float64 // edges, in the kernel
	Nodes     float64 // doors, and any other nodes
	Lab       float64 // the lab's own viewers
	Rest      float64 // other processes and interrupts, such as a virtual network's
	Stolen    float64 // by the host of a virtual machine
	Disk      float64
	Idle      float64
	// Queued is how long the edges' threads waited for a core, for each second that they ran.
	Queued float64
}

// fleet finds a record's nodes and machines by the nodes' names.
type fleet struct {
	nodes    map[string]*record.Node
	machines map[string]*record.Machine
}

func newFleet(r *record.Record) fleet {
	f := fleet{map[string]*record.Node{}, map[string]*record.Machine{}}
	for i := range r.Nodes {
		f.nodes[r.Nodes[i].Name] = &r.Nodes[i]
	}
	for i := range r.Machines {
		for _, name := range r.Machines[i].Nodes {
			f.machines[name] = &r.Machines[i]
		}
	}
	return f
}

// home returns the machine of the first edge that admitted a viewer, or nil.
func (f fleet) home(v *record.Viewer) *record.Machine {
	for _, session := range v.Sessions {
		if session.Edge != "" {
			return f.machines[session.Edge]
		}
	}
	return nil
}

// time sums the machines' accounts within a span. They are kept by the second, so a shorter span gets that second's mean.
func (f fleet) time(span record.Span, machines ...*record.Machine) Time {
	var all, busy, edges, kernel, queued, others, lab, stolen, disk float64
	for _, m := range machines {
		all += float64(m.Cores) * float64(span.Within(record.Span{To: record.Millis(len(m.Busy)) * record.Second}).Length())
		busy, lab, stolen, disk = busy+m.Busy.Sum(span), lab+m.Lab.Sum(span), stolen+m.Stolen.Sum(span), disk+m.Disk.Sum(span)
		for _, name := range m.Nodes {
			switch n := f.nodes[name]; {
			case n == nil:
			case n.Role == string(scenario.Edge):
				edges, kernel, queued = edges+n.CPU.Sum(span), kernel+n.Kernel.Sum(span), queued+n.Queued.Sum(span)
			default:
				others += n.CPU.Sum(span)
			}
		}
	}
	all = max(all, 1)
	return Time{
		Computing: (edges - kernel) / all, Sending: kernel / all, Nodes: others / all, Lab: lab / all, Stolen: stolen / all, Disk: disk / all,
		Rest: (busy - edges - others - lab - stolen) / all, Idle: (all - busy - disk) / all, Queued: queued / max(edges, 1),
	}
}
