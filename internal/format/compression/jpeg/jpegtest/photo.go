// Package jpegtest generates JPEG files for tests.
package jpegtest

import (
	"bytes"
	"image"
	"image/jpeg"
	"math"
	"math/rand/v2"
)

// GeneratePhoto returns a baseline JPEG of waves and noise from image/jpeg, which uses 4:2:0 and the default tables.
func GeneratePhoto(random *rand.Rand, width, height int) []byte {
	photo := image.NewRGBA(image.Rect(0, 0, width, height))
	for i := range photo.Pix {
		x, y, channel := float64(i/4%width), float64(i/4/width), float64(i%4)
		photo.Pix[i] = byte(120 + 70*math.Sin(x/9+channel)*math.Cos(y/13) + 16*random.Float64())
	}
	var file bytes.Buffer
	if err := jpeg.Encode(&file, photo, &jpeg.Options{Quality: 92}); err != nil {
		panic(err)
	}
	return file.Bytes()
}
