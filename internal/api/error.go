package api

import "errors"

// sentinelsByCode lists the errors that keep their identity across the API.
var sentinelsByCode = map[string]error{
	"not_running":     ErrNotRunning,
	"no_leader":       ErrNoLeader,
	"quota_exceeded":  ErrQuotaExceeded,
	"invalid_request": ErrInvalidRequest,
	"invalid_cursor":  ErrInvalidCursor,
	"wrong_role":      ErrWrongRole,
}

// Error is the serialized form of an error. [errors.Is] matches it with the
// sentinel error of this package that the original wrapped.
type Error struct {
	Code    string `json:"code,omitempty"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the sentinel error for e.Code, or nil.
func (e *Error) Unwrap() error { return sentinelsByCode[e.Code] }

// MarkError returns an error with the message of err that matches sentinel,
// which is one of this package's sentinel errors.
func MarkError(err, sentinel error) error {
	return &Error{Code: encodeError(sentinel).Code, Message: err.Error()}
}

func encodeError(err error) *Error {
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrNoLeader) { // It also matches ErrNotRunning.
		return &Error{Code: "no_leader", Message: err.Error()}
	}
	for code, sentinel := range sentinelsByCode {
		if errors.Is(err, sentinel) {
			return &Error{Code: code, Message: err.Error()}
		}
	}
	return &Error{Message: err.Error()}
}
