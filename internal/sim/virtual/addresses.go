package virtual

// addressFree makes a run independent of where things are in memory.
//
// Go hashes a pointer by its address, and addresses differ between runs: the runtime allocates for itself whenever it starts a
// thread or fills a cache. Many keys hold a pointer, among them every netip.Addr. With these edits a pointer is hashed by a serial
// number, which it gets when it is first hashed, and gives up when the collector frees what it points to.
var addressFree = []edit{
	{"internal/abi/map.go", "\tHasher    func(", "\tAddressHasher func("},
	{"reflect/map.go", "mt.Hasher = func(", "mt.AddressHasher = func("},
	before("internal/abi/map.go", "// Flag values\n", `
		var SerialHasher func(*Type, unsafe.Pointer, uintptr) uintptr
		func (mt *MapType) Hasher(key unsafe.Pointer, seed uintptr) uintptr {
			if !mt.Key.Pointers() || mt.Key.Kind() == String { return mt.AddressHasher(key, seed) }
			return SerialHasher(mt.Key, key, seed)
		}`),
	after("runtime/alg.go", "func alginit() {\n", "abi.SerialHasher = typehash"),
	{"runtime/alg.go", "\tif t.TFlag&abi.TFlagRegularMemory != 0 {\n", `
		if k := t.Kind(); k == abi.Pointer || k == abi.UnsafePointer || k == abi.Chan {
			serial := serialOf(*(*uintptr)(p))
			return memhash64(noescape(unsafe.Pointer(&serial)), h)
		}
		if t.TFlag&abi.TFlagRegularMemory != 0 && !t.Pointers() {
	`},
	before("runtime/alg.go", "func memequal0(", `
		var serials map[uintptr]uint64
		var lastSerial uint64
		func serialOf(address uintptr) uint64 {
			// A pointer into the stack can be looked up, but is in no map.
			if stack := getg().stack; address == 0 || stack.lo <= address && address < stack.hi { return 0 }
			serial := serials[address]
			if serial == 0 {
				if serials == nil { serials = map[uintptr]uint64{} }
				lastSerial++
				serial, serials[address] = lastSerial, lastSerial
			}
			return serial
		}
		func forgetFreedSerials() {
			gp := getg()
			bubble := gp.bubble
			gp.bubble = nil // so that this draws none of the run's random numbers
			for address := range serials {
				if s := spanOfHeap(address); s == nil && spanOf(address) != nil || s != nil && s.isFree(s.objIndex(address)) {
					delete(serials, address)
				}
			}
			gp.bubble = bubble
		}`),
	before("runtime/mgc.go", "\t// Now we're really done with sweeping, so we can publish the\n", "forgetFreedSerials()"),

	// A select starts its timers in the order of their channels' addresses, which decides ties between timers. Here it goes by age.
	after("runtime/chan.go", "\tlock mutex\n", "serial uintptr"),
	before("runtime/chan.go", "\tc.elemsize = uint16(elem.Size_)\n", "channelsMade++\nc.serial = channelsMade"),
	{"runtime/select.go", "\treturn uintptr(unsafe.Pointer(c))\n}\n", "return c.serial\n}\nvar channelsMade uintptr\n"},
}
