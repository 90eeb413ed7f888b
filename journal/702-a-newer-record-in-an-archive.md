# A newer release's record counted as damage in an archive

**Found** by looking for the mistake of [522](522-newer-log-record-as-damage.md) elsewhere (a model). No release writes such a record yet.

**Cause.** A frame or delta that did not decode was damage despite its valid checksum. Commands advised removing the segment, and the archiver started another one.

**Fix.** Both refuse the archive with exit code 2, and change nothing. A wrong root or certificate is still damage.

**Test.** `refuse_and_keep_segment_with_unknown_record`.
