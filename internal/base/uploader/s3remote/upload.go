package s3remote

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/minio/minio-go/v7"

	"courier/internal/base/uploader/transfer"
	"courier/internal/format/manifest"
)

const (
	emptyMD5 = "1B2M2Y8AsgTpgAmY7PhCfg=="
	// The keys of an object's metadata. rclone reads the first.
	modTimeKey, idKey, versionKey, sha256Key = "Mtime", "Courier-Id", "Courier-Version", "Courier-Sha256"
)

var invalidNameCodes = []string{"KeyTooLongError", "XMinioInvalidObjectName", "XMinioInvalidResourceName", "InvalidObjectName"}

// Upload implements [transfer.Remote].
func (r *Remote) Upload(ctx context.Context, file *transfer.File) error {
	u := upload{session: r.session.Load(), File: file, key: r.getKey(file.Name), nonce: rand.Text()}
	if len(u.key) > maxKeyBytes {
		return transfer.ErrInvalidName
	}
	err := u.storeObject(ctx)
	if response := minio.ToErrorResponse(err); slices.Contains(invalidNameCodes, response.Code) {
		return fmt.Errorf("%w: %w", transfer.ErrInvalidName, err)
	} else if response.Code == minio.NoSuchUpload || response.Code == minio.InvalidPart || response.StatusCode == http.StatusConflict {
		r.Abort(ctx, file.Name, file.Progress.UploadID)
		file.Progress.Discard()
	}
	if err != nil {
		return fmt.Errorf("write the key %q: %w", u.key, err)
	}
	return nil
}

type upload struct {
	*session
	*transfer.File
	key, nonce string
}

func (u *upload) storeObject(ctx context.Context) error {
	if u.MayConflict {
		if err := u.displaceConflicts(ctx); err != nil {
			return err
		}
	}
	if u.hasConditions && !u.IsLarge() && !u.IsGrowing {
		if err := u.createObject(ctx); !isConditionFailure(err) {
			return err
		}
	}
	occupant, err := u.statObject(ctx, u.key)
	switch {
	case err != nil:
		return err
	case occupant == nil && !u.IsLarge() && !u.IsGrowing:
		return u.createObject(ctx)
	case u.isSameFile(occupant):
		return u.VisitParts(ctx, func(transfer.Part) error { return nil })
	case u.isNewer(occupant):
		return transfer.ErrSuperseded
	}
	return u.uploadInParts(ctx)
}

// statObject returns nil for an absent key.
func (s *session) statObject(ctx context.Context, key string) (*minio.ObjectInfo, error) {
	info, err := s.client.StatObject(ctx, s.bucket, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the attributes of %q: %w", key, err)
	}
	return &info, nil
}

// formatModTime is rclone's format, which a time before 1970 also needs.
func (u *upload) formatModTime() string {
	seconds, nanoseconds, sign := u.ModTime.Unix(), u.ModTime.Nanosecond(), ""
	if seconds < 0 && nanoseconds > 0 {
		seconds, nanoseconds, sign = -seconds-1, 1e9-nanoseconds, "-"
	}
	return fmt.Sprintf("%s%d.%09d", sign, seconds, nanoseconds)
}

func (u *upload) describeObject() minio.PutObjectOptions {
	metadata := map[string]string{modTimeKey: u.formatModTime()}
	if !u.IsGrowing {
		metadata[idKey], metadata[versionKey], metadata[sha256Key] = u.ID.String(), strconv.FormatUint(u.Version, 10), hex.EncodeToString(u.SHA256[:])
	}
	return withoutStreaming(minio.PutObjectOptions{UserMetadata: metadata})
}

// isSameFile recognizes an earlier attempt whose answer was lost, and an earlier delivery of a resent file.
func (u *upload) isSameFile(object *minio.ObjectInfo) bool {
	return object != nil && !u.IsGrowing && object.Size == u.SizeBytes &&
		object.UserMetadata[sha256Key] == hex.EncodeToString(u.SHA256[:]) && object.UserMetadata[modTimeKey] == u.formatModTime()
}

// isNewer recognizes the upload of another base that has run meanwhile. The history orders the versions that it has.
func (u *upload) isNewer(object *minio.ObjectInfo) bool {
	if object == nil || u.IsGrowing {
		return false
	}
	id, idErr := manifest.ParseFileID(object.UserMetadata[idKey])
	version, err := strconv.ParseUint(object.UserMetadata[versionKey], 10, 64)
	return idErr == nil && err == nil && id.Station == u.ID.Station && !u.IsDelivered(id) && version > u.Version
}

// requireOccupant makes a write depend on what the key has.
func (u *upload) requireOccupant(options minio.PutObjectOptions, occupant *minio.ObjectInfo) minio.PutObjectOptions {
	if u.hasConditions && occupant == nil {
		options.SetMatchETagExcept("*")
	} else if u.hasConditions {
		options.SetMatchETag(occupant.ETag)
	}
	return options
}

func encodeMD5(part transfer.Part) string { return base64.StdEncoding.EncodeToString(part.MD5[:]) }

func (u *upload) createObject(ctx context.Context) error {
	_, err := u.SendParts(ctx, func(ctx context.Context, part transfer.Part) (string, error) {
		_, err := u.client.PutObject(ctx, u.bucket, u.key, u.OpenPart(part), part.SizeBytes, encodeMD5(part), hex.EncodeToString(u.SHA256[:]),
			u.requireOccupant(u.describeObject(), nil))
		return "", err
	})
	return err
}

// uploadInParts also serves a small file that replaces another, because a multipart upload can be aborted by the next
// leader. If-Match alone would let a paused leader replace a later version that has the content of the one that it saw.
func (u *upload) uploadInParts(ctx context.Context) error {
	if u.Progress.UploadID == "" {
		uploadID, err := u.client.NewMultipartUpload(ctx, u.bucket, u.key, u.describeObject())
		if err != nil {
			return err
		}
		u.Progress.Begin(u.Name, uploadID)
	}
	uploadID := u.Progress.UploadID
	etags, err := u.SendParts(ctx, func(ctx context.Context, part transfer.Part) (string, error) {
		sent, err := u.client.PutObjectPart(ctx, u.bucket, u.key, uploadID, part.Number, u.OpenPart(part), part.SizeBytes,
			minio.PutObjectPartOptions{Md5Base64: encodeMD5(part), DisableContentSha256: true})
		return sent.ETag, err
	})
	if err != nil {
		return err
	}
	occupant, err := u.statObject(ctx, u.key)
	if err == nil && occupant != nil {
		err = u.prepareReplacement(ctx, occupant)
	}
	if err == nil {
		err = u.completeUpload(ctx, u.key, uploadID, etags, u.requireOccupant(minio.PutObjectOptions{}, occupant))
	}
	if err == nil {
		u.Progress.Discard()
	}
	return err
}

func (s *session) completeUpload(ctx context.Context, key, uploadID string, etags []string, options minio.PutObjectOptions) error {
	parts := make([]minio.CompletePart, len(etags))
	for index, etag := range etags {
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: etag}
	}
	_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, options)
	return err
}

// prepareReplacement aborts the uploads of earlier leaders, and makes the backup of occupant.
func (u *upload) prepareReplacement(ctx context.Context, occupant *minio.ObjectInfo) error {
	if u.isNewer(occupant) {
		return transfer.ErrSuperseded
	}
	others, err := u.client.ListMultipartUploads(ctx, u.bucket, u.key, "", "", "", 1000)
	if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		err = fmt.Errorf("replacing a version needs the permission s3:ListBucketMultipartUploads: %w", err)
	}
	// Whatever was seen before this call is not a later leader's.
	if err := errors.Join(err, u.environment.ConfirmLeadership()); err != nil {
		return err
	}
	for _, other := range others.Uploads {
		if other.Key == u.key && other.UploadID != u.Progress.UploadID {
			if err := u.client.AbortMultipartUpload(ctx, u.bucket, u.key, other.UploadID); err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
				return fmt.Errorf("abort an earlier upload: %w", err)
			}
		}
	}
	if u.IsGrowing || u.isSameFile(occupant) {
		return nil
	}
	return u.copyToBackup(ctx, occupant, "")
}
