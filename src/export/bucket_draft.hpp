// A Zarr export on its way into a bucket, where nothing can be renamed.
//
// Each object is sent as a multipart upload to its final name, and is left uncompleted. So the bytes are in
// the bucket, and the earlier store is untouched. Only the exporting client completes uploads; nodes never
// do. The draft's own objects lie under OUT.incomplete-<rank>/, where a later draft has a higher rank:
//
//   open        the draft may go on
//   ready       it is being published
//   uploads/*   receipts, which name its uploads
//   content/*   the store's .zmetadata, and its chunks if the server has no multipart uploads
//
// Invariant: an upload is completed only if `open` was seen after its receipt was written. An export that
// takes its turn removes the `open` of each lower draft, then reads its receipts, and aborts those uploads.
// After that no request of the lower draft can write to the store, even if the server ignores conditions.
// See journal/exports-by-uncompleted-uploads.md.
#pragma once

#include <set>

#include "base/shared_view.hpp"
#include "platform/real/objects/buckets.hpp"
#include "platform/real/transfers.hpp"

namespace tidewright::exports {

struct NamedBytes {
  std::string name;  // relative to the store
  SharedView bytes;
};

struct StagedObject {
  std::string name;
  platform::Upload upload;  // without an id if the server has no multipart uploads
  platform::Fingerprint contents;
};

class BucketDraft {
 public:
  // One that outranks every draft of the store at `out`. Writes nothing.
  static Result<BucketDraft> next_of(const std::string& out);
  static BucketDraft with_content(const std::string& content);

  const std::string& out() const { return out_; }
  const std::string& url() const { return url_; }
  std::string content() const { return url_ + "/content"; }

  Result<> open() const;
  Result<bool> is_open() const;
  // Uploads the objects, and completes none. Succeeds only if the draft is still open afterwards.
  Result<std::vector<StagedObject>> stage(const std::vector<NamedBytes>& objects) const;
  // The uploads that its writers have sent in full. Two writers may have sent one name.
  Result<std::vector<StagedObject>> staged() const;

  // Fails if this draft is closed, or a higher one is being published. Otherwise removes all lower ones.
  Result<> take_turn() const;
  Result<> check_turn() const;  // that no later export has taken it since
  // The error for an export that another has overtaken.
  tl::unexpected<Error> overtaken() const;
  // Aborts its uploads, but for those whose ids are `completed`, and removes its objects.
  Result<> remove(const std::set<std::string>& completed = {}) const;

 private:
  BucketDraft(std::string out, std::string url) : out_(std::move(out)), url_(std::move(url)) {}
  Result<std::vector<StagedObject>> in_receipts(const std::vector<std::string>& urls) const;
  Result<> abort(const std::vector<StagedObject>& objects) const;

  std::string out_, url_;
};

// Sends a store's files into a draft, in batches and in bounded memory. For one thread at a time.
class BucketDraftWriter {
 public:
  explicit BucketDraftWriter(BucketDraft draft) : draft_(std::move(draft)) {}

  const BucketDraft& draft() const { return draft_; }
  Result<> add(std::string name, Bytes bytes);
  Result<> flush();  // what was added is in the draft only after this

 private:
  Result<> send_batch();

  BucketDraft draft_;
  std::vector<NamedBytes> batch_;
  std::size_t batch_bytes_ = 0;
  platform::Transfers sending_{2, 40 * MiB};
};

}  // namespace tidewright::exports
