# E9: A bad sector in a history was said to prevent a start

A model listed this from the documents, without a script. The code had already been changed before release 0.3.0: the record log treats a page that stays unreadable as damage, and the
history restores its entries from the other replica. Only `docs/formats/history.md` still described the old behaviour, and is now corrected.
`TestUnreadableLogDoesNotStopTheBase` covers each replica. No real failing disk was tried.
