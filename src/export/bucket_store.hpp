// Publishes a BucketDraft as the Zarr store at its destination, which opens only while it is whole.
//
// The store is claimed by an object ".incomplete", and the documents that open an earlier store are
// overwritten with a note. Then the chunks' uploads are completed, and the new documents follow. Every write
// is an upload that a later export can abort, and is conditional, for writers that know of no uploads. Only
// names that the new store lacks are deleted: each is first overwritten with the note, which is unique to
// this export, and is then deleted on condition that it still holds that.
#pragma once

#include "export/bucket_draft.hpp"

namespace tidewright::exports {

// Bad input unless the prefix is empty, holds what an interrupted export left, or with `overwrite`, holds an
// unchanged earlier export.
Result<> check_bucket_store(const std::string& url, bool overwrite);

// Changes nothing at the destination until the draft is known to be whole, and that check has passed again.
// Adds the ids of the uploads that it completes to `completed`, even if it fails.
Result<> publish_bucket_store(const BucketDraft& draft, bool overwrite, std::set<std::string>& completed);

}  // namespace tidewright::exports
