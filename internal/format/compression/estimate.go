package compression

import (
	"io"
	"math"

	"courier/internal/storage/buffer"
)

const (
	estimateWindowCount = 4
	estimateWindowBytes = 64 << 10
)

// EstimatePayloadBytes predicts [Result.PayloadBytes] from at most 256 KiB of content.
func (codec *Codec) EstimatePayloadBytes(content io.ReaderAt, contentBytes int64) (int64, error) {
	windowCount := min((contentBytes+estimateWindowBytes-1)/estimateWindowBytes, estimateWindowCount)
	window := buffer.Acquire(int(min(contentBytes, estimateWindowBytes)))
	defer buffer.Release(window)
	var savedFraction float64
	for i := range windowCount {
		offset := (contentBytes - int64(len(window))) / (2 * windowCount) * (2*i + 1)
		if _, err := io.ReadFull(io.NewSectionReader(content, offset, int64(len(window))), window); err != nil {
			return 0, err
		}
		err := codec.useCoder(func(coder *chunkCoder) error {
			if body, _ := coder.compressChunk(window); body != nil { // after an error the chunk is stored
				savedFraction += (1 - float64(len(body))/float64(len(window))) / float64(windowCount)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return contentBytes - int64(math.Floor(savedFraction*float64(contentBytes))), nil
}
