#include "textflag.h"

// STEP folds the four values in Y2 with their times: Y0 sums, and Y1 stays all ones while times ascend.
#define STEP \
	VMOVDQU  (SI)(AX*8), Y3       \
	VPCMPGTQ -8(SI)(AX*8), Y3, Y4 \
	VPAND    Y4, Y1, Y1           \
	VPXOR    Y3, Y2, Y2           \
	VPSRLQ   $32, Y2, Y3          \
	VPMULUDQ Y2, Y3, Y3           \
	VPADDQ   Y2, Y3, Y3           \
	VPADDQ   Y3, Y0, Y0           \
	ADDQ     $4, AX               \
	CMPQ     AX, CX

// func foldAVX2(times *int64, values *float64, count int, rounding *[3]float64) (sum uint64, ascending bool)
TEXT ·foldAVX2(SB), NOSPLIT, $0-41
	MOVQ     times+0(FP), SI
	MOVQ     values+8(FP), DI
	MOVQ     count+16(FP), CX
	MOVQ     rounding+24(FP), DX
	XORQ     AX, AX
	VPXOR    Y0, Y0, Y0
	VPCMPEQQ Y1, Y1, Y1
	TESTQ    DX, DX
	JZ       exact

	VBROADCASTSD (DX), Y5
	VBROADCASTSD 8(DX), Y6
	VBROADCASTSD 16(DX), Y7

rounded:
	VMULPD (DI)(AX*8), Y5, Y2
	VADDPD Y6, Y2, Y2
	VADDPD Y7, Y2, Y2
	STEP
	JLT    rounded
	JMP    done

exact:
	VMOVDQU (DI)(AX*8), Y2
	STEP
	JLT     exact

done:
	VEXTRACTI128 $1, Y0, X2
	VPADDQ       X2, X0, X0
	VPSRLDQ      $8, X0, X2
	VPADDQ       X2, X0, X0
	VMOVQ        X0, AX
	MOVQ         AX, sum+32(FP)
	VPMOVMSKB    Y1, AX
	CMPL         AX, $-1
	SETEQ        ascending+40(FP)
	VZEROUPPER
	RET
