package s3remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"courier/internal/storage/history"
)

// copyPartBytes keeps a server that says nothing during a copy from appearing stalled.
const copyPartBytes = 256 << 20

// copyToBackup copies object within the server. directory is the key of the displaced directory that has it, or "".
// Each attempt has its own backup keys, so a delayed copy overwrites nothing. A condition on the source could replace
// that, but SeaweedFS fails it for an object that was uploaded in parts.
func (u *upload) copyToBackup(ctx context.Context, object *minio.ObjectInfo, directory string) (err error) {
	displaced := cmp.Or(directory, object.Key)
	key := u.prefix + u.LocateBackup(displaced, u.nonce) + object.Key[len(displaced):]
	if len(key) > maxKeyBytes {
		key = u.prefix + path.Dir(u.LocateBackup(object.Key, u.nonce)) + "/file"
	}
	if object.Size > copyPartBytes {
		err = u.copyInParts(ctx, object, key)
	} else {
		var copied minio.ObjectInfo
		copied, err = u.client.CopyObject(ctx, u.bucket, object.Key, u.bucket, key, nil, minio.CopySrcOptions{}, minio.PutObjectOptions{})
		err = checkCopy(copied.ETag, err)
	}
	if err != nil {
		return fmt.Errorf("copy %q to %q: %w", object.Key, key, err)
	}
	return nil
}

// checkCopy detects the error that S3 can report in the body of a response with the status 200. The library ignores it.
func checkCopy(etag string, err error) error {
	if etag == "" && err == nil {
		return errors.New("the server's answer has no ETag")
	}
	return err
}

func (s *session) copyInParts(ctx context.Context, object *minio.ObjectInfo, key string) error {
	uploadID, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{UserMetadata: object.UserMetadata})
	if err != nil {
		return err
	}
	var etags []string
	for offset := int64(0); offset < object.Size && err == nil; offset += copyPartBytes {
		var part minio.CompletePart
		part, err = s.client.CopyObjectPart(ctx, s.bucket, object.Key, s.bucket, key, uploadID, len(etags)+1, offset, min(copyPartBytes, object.Size-offset), nil)
		etags, err = append(etags, part.ETag), checkCopy(part.ETag, err)
	}
	if err == nil {
		err = s.completeUpload(ctx, key, uploadID, etags, minio.PutObjectOptions{})
	}
	if err != nil {
		_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, uploadID)
	}
	return err
}

// displaceConflicts moves a file at an ancestor of the name, and the files below the name, to versions/. A bucket could
// have them all, but no copy of it on a file system could.
func (u *upload) displaceConflicts(ctx context.Context) error {
	for ancestor := range history.IterateAncestors(strings.TrimPrefix(u.Name, u.Root+"/")) {
		if err := u.displaceObject(ctx, u.getKey(u.Root+"/"+ancestor), ""); err != nil {
			return err
		}
	}
	directories := map[string]bool{}
	for object := range u.client.ListObjectsIter(ctx, u.bucket, minio.ListObjectsOptions{Prefix: u.key + "/", Recursive: true}) {
		if object.Err != nil {
			return object.Err
		} else if err := u.displaceObject(ctx, object.Key, u.key); err != nil {
			return err
		}
		for ancestor := range history.IterateAncestors(object.Key) {
			directories[ancestor] = len(ancestor) >= len(u.key)
		}
	}
	// A server that has real directories, as SeaweedFS does, keeps the empty ones for minutes. On any other these keys are absent.
	for _, directory := range slices.Backward(slices.Sorted(maps.Keys(directories))) {
		if directories[directory] {
			_ = u.client.RemoveObject(ctx, u.bucket, directory+"/", minio.RemoveObjectOptions{}) // The upload reports a remaining one.
		}
	}
	return ctx.Err()
}

func (u *upload) displaceObject(ctx context.Context, key, directory string) error {
	if object, err := u.statObject(ctx, key); object == nil {
		return err
	}
	u.displaceMutex.Lock() // The uploads of a new directory all find the file that had its name.
	defer u.displaceMutex.Unlock()
	object, err := u.statObject(ctx, key)
	if object == nil {
		return err
	}
	if err := u.environment.ConfirmLeadership(); err != nil {
		return err
	}
	if !u.IsGrowing {
		if err := u.copyToBackup(ctx, object, directory); err != nil {
			return err
		}
	}
	if u.hasConditions {
		ctx = context.WithValue(ctx, ifMatchKey{}, object.ETag)
	}
	return u.client.RemoveObject(ctx, u.bucket, key, minio.RemoveObjectOptions{})
}
