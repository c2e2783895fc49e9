package main

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// These coders work on the codes as varints, and decode with the library's assembly.

var (
	varints          []byte
	huffman, reading = new(huff0.Scratch), new(huff0.Scratch)
	zstdEncoder, _   = zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	zstdDecoder, _   = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

func toVarints(codes []uint32) []byte {
	varints = varints[:0]
	for _, code := range codes {
		varints = binary.AppendUvarint(varints, uint64(code))
	}
	return varints
}

func fromVarints(codes []uint32, src []byte) {
	at := 0
	for i := range codes {
		if src[at] < 0x80 {
			codes[i], at = uint32(src[at]), at+1
			continue
		}
		code, size := binary.Uvarint(src[at:])
		codes[i], at = uint32(code), at+size
	}
}

func encodeHuffman(dst []byte, codes []uint32) []byte {
	huffman.Reuse = huff0.ReusePolicyNone
	packed, _, err := huff0.Compress4X(toVarints(codes), huffman)
	if errors.Is(err, huff0.ErrIncompressible) || errors.Is(err, huff0.ErrUseRLE) {
		return append(append(dst, 0), varints...)
	}
	must(err)
	return append(binary.AppendUvarint(dst, uint64(len(varints))), packed...)
}

func decodeHuffman(codes []uint32, src []byte) {
	length, size := binary.Uvarint(src)
	src = src[size:]
	if length > 0 {
		table, rest, err := huff0.ReadTable(src, reading)
		must(err)
		src, err = table.Decoder().Decompress4X(varints[:0:length], rest)
		must(err)
	}
	fromVarints(codes, src)
}

func encodeZstd(dst []byte, codes []uint32) []byte {
	return zstdEncoder.EncodeAll(toVarints(codes), dst)
}

func decodeZstd(codes []uint32, src []byte) {
	plain, err := zstdDecoder.DecodeAll(src, varints[:0])
	must(err)
	fromVarints(codes, plain)
}
