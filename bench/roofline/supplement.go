package main

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// smallFileBytes is the mean size in the workload "small".
	smallFileBytes = 1_500_000
	smallFileCount = sampleBytes / smallFileBytes
)

// printSupplement reports work that the roofline omits although the formats require it.
func printSupplement() {
	cachedSeconds, _ := measurePerGigabyte(prepareChecksum())
	uncachedSeconds, _ := measurePerGigabyte(prepareUncachedChecksum())
	signatureSeconds, _ := measurePerGigabyte(prepareSignatures())
	directory := requireValue(os.MkdirTemp("", "roofline"))
	defer os.RemoveAll(directory)
	creationSeconds, _ := measurePerGigabyte(prepareCreations(directory))
	fmt.Printf("not included: cache misses after 2 direct reads\t%.2f\n", 2*(uncachedSeconds-cachedSeconds))
	fmt.Printf("not included, small files: signatures and sealed manifests\t%.2f\n", signatureSeconds)
	fmt.Printf("not included, small files: creation, fsync and rename at the base\t%.2f\n", creationSeconds)
}

func prepareUncachedChecksum() func() {
	data := buffer.Acquire(sampleBytes)
	clear(data) // maps its pages
	return func() {
		for block := range slices.Chunk(data, blockBytes) {
			piece.ComputeChecksum(block)
		}
	}
}

// prepareSignatures does each file's public-key work. The station signs the manifest and each piece, the
// relay verifies all of those, and the base verifies and opens the manifest.
func prepareSignatures() func() {
	stationKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	baseKey := requireValue(hpke.DHKEM(ecdh.X25519()).GenerateKey())
	k := manifest.ChooseK(smallFileBytes, manifest.DefaultMinPieceBytes)
	return func() {
		for range smallFileCount {
			sealed := requireValue(hpke.Seal(baseKey.PublicKey(), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), nil, nil))
			requireValue(hpke.Open(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), nil, sealed))
			var signature []byte
			for range k + 1 {
				signature = ed25519.Sign(stationKey, sealed)
			}
			for range k + 2 {
				ed25519.Verify(stationKey.Public().(ed25519.PublicKey), sealed, signature)
			}
		}
	}
}

func prepareCreations(parentDirectory string) func() {
	return func() {
		directory := requireValue(os.MkdirTemp(parentDirectory, ""))
		for index := range smallFileCount {
			path := filepath.Join(directory, fmt.Sprint(index))
			file := requireValue(os.Create(path + vfs.TemporarySuffix))
			exitOnError(file.Sync())
			exitOnError(file.Close())
			exitOnError(os.Rename(file.Name(), path))
		}
	}
}
