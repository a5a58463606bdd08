// The life of a Zarr export in a bucket, where nothing can be renamed. It is written in place, beside an
// object that marks it as incomplete. No reader opens it until its metadata is there, and that comes last and
// goes first. Its objects are only ever created, so a writer of another export cannot change one unnoticed.
#pragma once

#include <string>

#include "base/result.hpp"

namespace tidewright::exports {

// Bad input unless the prefix is empty, holds what an interrupted export left, or with `overwrite`, holds an
// earlier export.
Result<> check_bucket_store(const std::string& url, bool overwrite);
// For one that has passed that check: marks and empties it. Returns the mark's text.
Result<std::string> claim_bucket_store(const std::string& url);
Result<bool> is_bucket_store_claimed(const std::string& url);
// Once its metadata is written. Fails if another export has claimed it meanwhile.
Result<> release_bucket_store(const std::string& url, const std::string& claim);

}  // namespace tidewright::exports
