package jpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	stdjpeg "image/jpeg"
	"sync"

	"courier/internal/format/wire"
)

// A marker is markerPrefix and one of the other values. The names are those of ITU-T T.81.
const (
	markerPrefix = 0xff
	markerSOF0   = 0xc0 // baseline frame
	markerSOF1   = 0xc1 // extended sequential frame
	markerSOF3   = 0xc3 // lossless frame
	markerDHT    = 0xc4 // Huffman tables
	markerJPG    = 0xc8 // reserved for extensions; in a layout, it announces a scan without stuffed zeros
	markerRST0   = 0xd0 // the first of eight restart markers
	markerSOI    = 0xd8 // start of image
	markerSOS    = 0xda // start of scan
	markerDQT    = 0xdb // quantization tables
	markerDRI    = 0xdd // restart interval
	markerAPP0   = 0xe0 // this and all higher markers hold metadata
)

const (
	maxHeaderBytes    = 4 << 10
	maxComponentCount = 4
	leftPredictor     = 1 // of a lossless scan
	maxBlocksPerMCU   = 10
	// maxBlocksPerRow limits the model's memory to 6 MiB. It allows 32,768 pixels with any usual subsampling.
	maxBlocksPerRow = 1 << 14
)

// zigzagPositions maps an index in the order of a scan to a position, which is row*8 + column.
// zigzagIndexes is its inverse.
var zigzagPositions, zigzagIndexes = func() (positions, indexes [64]uint8) {
	index := uint8(0)
	for diagonal := range uint8(15) {
		for step := range diagonal + 1 {
			row, column := step, diagonal-step
			if diagonal%2 == 0 {
				row, column = column, row
			}
			if row < 8 && column < 8 {
				positions[index], indexes[row*8+column] = row*8+column, index
				index++
			}
		}
	}
	return positions, indexes
}()

// getDefaultTables returns a DHT segment with the example tables of T.81, annex K, which image/jpeg writes.
// A layout has a copy of them, so decoding does not depend on that package.
var getDefaultTables = sync.OnceValue(func() []byte {
	var file bytes.Buffer
	_ = stdjpeg.Encode(&file, image.NewRGBA(image.Rect(0, 0, 1, 1)), nil) // a bytes.Buffer does not fail
	segment := file.Bytes()[bytes.Index(file.Bytes(), []byte{markerPrefix, markerDHT}):]
	return segment[:2+binary.BigEndian.Uint16(segment[2:])]
})

// A component is one colour channel.
type component struct {
	width, height    int       // of an MCU, in blocks
	quantizers       [64]int32 // by position
	dcTable, acTable *huffmanTable
}

// A header describes a sequential or lossless Huffman scan that has all components of its frame.
type header struct {
	segments        []byte // the input of parseHeader
	components      []component
	blockComponents []int // the index in components of each block of an MCU
	mcusPerRow      int
	restartInterval int  // in MCUs, or 0
	isLossless      bool // a block is one sample
	isUnstuffed     bool // the scan has neither stuffed zeros nor markers
}

// getMinMCUBits counts one bit for each code that a block must have.
func (h *header) getMinMCUBits() int {
	if h.isLossless {
		return len(h.blockComponents)
	}
	return 2 * len(h.blockComponents)
}

// definitions holds the tables that the segments of a header have defined, by their IDs.
type definitions struct {
	quantizers         [4][64]int32
	dcTables, acTables [4]*huffmanTable
	frame              []byte
}

func readUint16(d *wire.Decoder) int { return int(binary.BigEndian.Uint16(d.ReadFixed(2))) }

// parseHeader parses segments that end with SOS. The result refers to them.
func parseHeader(segments []byte) (*header, error) {
	h := &header{segments: segments}
	var defined definitions
	for d := wire.NewDecoder(segments); d.Len() > 0; {
		marker := d.ReadFixed(2)[1]
		body := wire.NewDecoder(d.ReadFixed(max(readUint16(d)-2, 0)))
		switch marker {
		case markerDQT:
			defined.readQuantizers(body)
		case markerDHT:
			defined.readHuffmanTables(body)
		case markerSOF0, markerSOF1, markerSOF3:
			defined.frame = body.ReadRest()
			h.isLossless = marker == markerSOF3
		case markerJPG:
			h.isUnstuffed = true
		case markerDRI:
			h.restartInterval = readUint16(body)
		case markerSOS:
			return h, errors.Join(d.Finish(), h.readComponents(body, &defined))
		default:
			body.Failf("not supported")
		}
		if err := errors.Join(d.Err(), body.Finish()); err != nil {
			return nil, fmt.Errorf("segment %#x: %w", marker, err)
		}
	}
	return nil, errors.New("the header has no SOS segment")
}

func (defined *definitions) readQuantizers(d *wire.Decoder) {
	for d.Len() > 0 && d.Err() == nil {
		selector := d.ReadUint8()
		for _, position := range zigzagPositions {
			quantizer := int32(d.ReadUint8())
			if selector>>4 != 0 {
				quantizer = quantizer<<8 | int32(d.ReadUint8())
			}
			defined.quantizers[selector&3][position] = max(quantizer, 1)
		}
	}
}

func (defined *definitions) readHuffmanTables(d *wire.Decoder) {
	for d.Len() > 0 && d.Err() == nil {
		if selector := d.ReadUint8(); selector>>4 == 0 {
			defined.dcTables[selector&3] = readHuffmanTable(d)
		} else {
			defined.acTables[selector&3] = readHuffmanTable(d)
		}
	}
}

// readComponents combines the body of the SOS segment with that of the frame.
func (h *header) readComponents(scan *wire.Decoder, defined *definitions) error {
	frame := wire.NewDecoder(defined.frame)
	frame.ReadFixed(3) // the precision and the height
	widthPixels, componentCount := readUint16(frame), frame.ReadUint8()
	if scanCount := scan.ReadUint8(); scanCount != componentCount || componentCount == 0 || componentCount > maxComponentCount {
		return fmt.Errorf("a scan with %d of %d components is not supported", scanCount, componentCount)
	}
	mcuWidthPixels := 0
	for index := range int(componentCount) {
		frameEntry, tableIDs := frame.ReadFixed(3), scan.ReadFixed(2)[1]
		c := component{
			width:      int(frameEntry[1] >> 4),
			height:     int(frameEntry[1] & 15),
			quantizers: defined.quantizers[frameEntry[2]&3],
			dcTable:    defined.dcTables[tableIDs>>4&3],
			acTable:    defined.acTables[tableIDs&3],
		}
		if componentCount == 1 { // its sampling factors have no effect
			c.width, c.height = 1, 1
		}
		isComplete := c.acTable != nil && c.quantizers[0] != 0 && c.width*c.height != 0
		if h.isLossless {
			isComplete = c.width*c.height == 1
		}
		if c.dcTable == nil || !isComplete {
			return fmt.Errorf("component %d lacks a table or has unsupported sampling factors", index)
		}
		h.components = append(h.components, c)
		for range c.width * c.height {
			h.blockComponents = append(h.blockComponents, index)
		}
		mcuWidthPixels = max(mcuWidthPixels, 8*c.width)
	}
	if h.isLossless {
		mcuWidthPixels = 1
		if predictor := scan.ReadUint8(); predictor != leftPredictor {
			return fmt.Errorf("predictor %d is not supported", predictor)
		}
	}
	h.mcusPerRow = (widthPixels + mcuWidthPixels - 1) / mcuWidthPixels
	if blockCount := len(h.blockComponents); h.mcusPerRow < 2 || blockCount > maxBlocksPerMCU || h.mcusPerRow*blockCount > maxBlocksPerRow {
		return fmt.Errorf("rows of %d MCUs with %d blocks each are not supported", h.mcusPerRow, blockCount)
	}
	return errors.Join(frame.Err(), scan.Err())
}
