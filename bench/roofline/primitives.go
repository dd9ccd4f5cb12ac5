package main

import (
	"crypto/rand"
	"crypto/sha256"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	blockBytes  = manifest.DefaultBlockBytes
	stripeBytes = manifest.DefaultK * blockBytes
)

// repeatOnBuffer returns a function that covers sampleBytes by calling process with one buffer, which
// thus stays in the processor's cache.
func repeatOnBuffer(bufferBytes int, process func(data []byte, offset int64)) func() {
	data := buffer.Acquire(bufferBytes)
	rand.Read(data)
	return func() {
		for offset := int64(0); offset < sampleBytes; offset += int64(bufferBytes) {
			process(data, offset)
		}
	}
}

func prepareSHA256() func() {
	return repeatOnBuffer(blockBytes, func(block []byte, _ int64) { sha256.Sum256(block) })
}

func prepareBLAKE3() func() {
	return repeatOnBuffer(blockBytes, func(block []byte, _ int64) { piece.HashBlock(block) })
}

func prepareChecksum() func() {
	return repeatOnBuffer(blockBytes, func(block []byte, _ int64) { piece.ComputeChecksum(block) })
}

func prepareCipher() (sealBlocks, openBlocks func()) {
	cipher := requireValue(piece.NewCipher(piece.ChooseCipher(), [manifest.KeyBytes]byte{}))
	sealed := cipher.Seal(nil, 0, 0, make([]byte, blockBytes))
	return repeatOnBuffer(blockBytes, func(block []byte, _ int64) { cipher.Seal(sealed[:0], 0, 0, block) }),
		repeatOnBuffer(blockBytes, func(block []byte, _ int64) { requireValue(cipher.Open(block[:0], 0, 0, sealed)) })
}

func prepareErasure() func() {
	const k = manifest.DefaultK
	encoder := requireValue(erasure.NewEncoder(k, slices.Collect(piece.NewIndexRange(k, k).All())))
	outputs := slices.Collect(slices.Chunk(make([]byte, stripeBytes), blockBytes))
	return repeatOnBuffer(stripeBytes, func(stripe []byte, _ int64) {
		exitOnError(encoder.Apply(slices.Collect(slices.Chunk(stripe, blockBytes)), outputs))
	})
}

// createScratchFile returns a file that has no name, so that no exit leaves it behind.
func createScratchFile() vfs.File {
	directory := requireValue(os.MkdirTemp("", "roofline"))
	file := requireValue(vfs.OS.OpenFile(filepath.Join(directory, "scratch"), os.O_RDWR|os.O_CREATE, 0o600))
	exitOnError(os.RemoveAll(directory))
	return file
}

func prepareWrite(file vfs.File) func() {
	writeFile := repeatOnBuffer(stripeBytes, func(stripe []byte, offset int64) { requireValue(file.WriteBulkAt(stripe, offset)) })
	return func() {
		exitOnError(file.Truncate(0))
		writeFile()
		exitOnError(file.Sync())
	}
}

func prepareRead(readAt func([]byte, int64) (int, error)) func() {
	return repeatOnBuffer(stripeBytes, func(stripe []byte, offset int64) { requireValue(readAt(stripe, offset)) })
}

func prepareLoopback() func() {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := requireValue(net.Dial("tcp", listener.Addr().String()))
	receiver := requireValue(listener.Accept())
	sendBlocks := repeatOnBuffer(blockBytes, func(block []byte, _ int64) { requireValue(sender.Write(block)) })
	receiveBlocks := repeatOnBuffer(blockBytes, func(block []byte, _ int64) { requireValue(io.ReadFull(receiver, block)) })
	return func() {
		go sendBlocks()
		receiveBlocks()
	}
}
