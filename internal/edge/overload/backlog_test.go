package overload

import (
	"testing"
	"time"
)

func TestAPathThatNarrowsBehindADeepQueueIsLimitedWithinASecond(t *testing.T) {
	for _, depth := range []float64{0.5, 1, 2, 5} {
		for _, share := range []float64{0.3, 0.6} {
			m := newModel(1).seat(crowd)
			m.queueLimit = depth
			m.narrow(share, true)
			if m.run(time.Second); !m.Measured || m.learnt() > near*share || m.learnt()*near < share {
				t.Errorf("%v of the load behind %v s is taken for %.2f", share, depth, m.learnt())
			}
		}
	}
}

func TestReceiversThatStallTogetherShowNoBacklog(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		m := newModel(1).seat(crowd)
		until := m.now.Add(stall)
		m.link = func(int) link { return link{wait: max(until.Sub(m.now), 0)} }
		if m.run(2 * group); m.path.cutAt != 0 {
			t.Errorf("a stall of %v cut the limit", stall)
		}
	}
}

func TestAFarOverstatedPathIsLimitedBeforeItsQueueOverflows(t *testing.T) {
	m := newModel(1)
	m.Stated, m.queueLimit = Stated{Bitrate: 5 * crowd * layers[0].Bits, NoDoor: true}, 2
	m.layers = [...]Rate{layers[0], layers[0], layers[0]}
	m.narrow(1.3, false)
	m.seat(crowd).offer(2*crowd, false)
	if dropped, _ := m.run(time.Second); dropped > 0 || !m.Measured {
		t.Errorf("%.2f was dropped, and the pace is %+v", dropped, m.Path)
	}
}

func TestABacklogOfKeyframesSetsNoLimitBelowLowestLayersOfSmallPackets(t *testing.T) {
	m := newModel(1)
	m.layers[Bottom], m.queueLimit = Rate{leastCharge, 1}.Times(150), 2
	m.seat(crowd).narrow(0.3, false) // they are charged 0.36, and the model knows nothing of their true size
	if m.run(800 * time.Millisecond); m.path.capacity().Bits < m.path.earlier.Bits {
		t.Errorf("the limit is %+v, and the lowest layers are charged %+v", m.path.capacity(), m.path.earlier)
	}
}
