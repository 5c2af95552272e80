//go:build !purego

#include "textflag.h"

// Adds the words of Z1, each times its shift, to Z0.
#define ACCUMULATE \
	VPCLMULQDQ $0x00, (BX), Z1, Z2 \
	VPCLMULQDQ $0x11, (BX), Z1, Z1 \
	VPTERNLOGQ $0x96, Z1, Z2, Z0

// Every word has a shift of its own, so no product waits for another.
//
// func vectorRemainder(piece []byte, shifts *uint64) uint32
TEXT ·vectorRemainder(SB), NOSPLIT, $0-36
	MOVQ piece_base+0(FP), SI
	MOVQ piece_len+8(FP), CX
	MOVQ shifts+24(FP), BX
	LEAQ (SI)(CX*1), DI

	// Zeros in front change no remainder, so they fill up the first vector. The mask keeps it from reading there.
	NEGQ       CX
	ANDQ       $63, CX
	SUBQ       CX, SI
	MOVQ       $-1, AX
	SHLXQ      CX, AX, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (SI), K1, Z1
	VPXOR      X0, X0, X0

next:
	ACCUMULATE
	ADDQ      $64, SI
	ADDQ      $64, BX
	CMPQ      SI, DI
	JAE       reduce
	VMOVDQU64 (SI), Z1
	JMP       next

reduce:
	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR         Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPXOR         X1, X0, X0
	VMOVQ         X0, CX
	VPEXTRQ       $1, X0, DX
	XORL          AX, AX
	CRC32Q        CX, AX
	CRC32Q        DX, AX
	MOVL          AX, ret+32(FP)
	VZEROUPPER
	RET

// func carrylessShift(p, power uint32) uint32
TEXT ·carrylessShift(SB), NOSPLIT, $0-12
	MOVL       p+0(FP), AX
	MOVL       power+4(FP), BX
	VMOVD      AX, X0
	VMOVD      BX, X1
	VPCLMULQDQ $0, X0, X1, X0
	VMOVQ      X0, CX
	XORL       AX, AX
	CRC32Q     CX, AX
	MOVL       AX, ret+8(FP)
	RET
