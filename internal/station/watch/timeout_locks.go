package watch

// IsRangeWriteLocked implements [vfs.RangeLocker]. After a timeout it reports a lock, which is the safe answer.
func (f *timeoutFile) IsRangeWriteLocked(offset, length int64) bool {
	isLocked, err := callOnFile(f, func() (bool, error) { return f.File.IsRangeWriteLocked(offset, length), nil })
	return isLocked || err != nil
}

// LockRangeShared implements [vfs.RangeLocker].
func (f *timeoutFile) LockRangeShared(offset, length int64) error {
	_, err := callOnFile(f, func() (struct{}, error) { return struct{}{}, f.File.LockRangeShared(offset, length) })
	return err
}
