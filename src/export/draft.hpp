// An export that is being written: a folder beside its destination, OUT.incomplete-<hex>.
// For a bucket, a file is drafted in TMPDIR and then uploaded, and bucket_draft.hpp tells of Zarr.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "job/job.hpp"
#include "platform/real/files.hpp"

namespace tidewright::exports {

enum class Format { netcdf, zarr, parquet };

// Fails unless an export may be put there.
Result<Format> format_of_destination(const std::filesystem::path& out);
// Nor may it replace one of its job's inputs. Unless the job names them all, any file may be one, so it
// replaces none without `overwrite`.
Result<Format> format_of_destination(const std::filesystem::path& out, const job::Job& job, bool overwrite);
// Fails if the job names it, whatever its format.
Result<> check_is_no_input(const std::filesystem::path& out, const job::Job& job);
// Whether replacing it would lose anything.
bool holds_anything(const std::filesystem::path& path);

class Draft {
 public:
  // Also removes the drafts that killed exports to the same destination have left. If one had set the
  // earlier store aside, that is put back.
  static Result<std::unique_ptr<Draft>> begin(const std::filesystem::path& out);
  ~Draft();  // removes whatever was not published
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  // The file or folder to be made, as an absolute path or a URL. Scratch files may lie beside a path.
  std::filesystem::path content() const;
  // Gives the content, which must be synced, the destination's name.
  Result<> publish(const job::Job& job, bool overwrite);

 private:
  struct InBucket;
  static Result<std::unique_ptr<Draft>> begin_on_disk(const std::filesystem::path& path);
  Result<> upload(bool overwrite);
  Draft(std::filesystem::path out, std::filesystem::path folder);

  std::filesystem::path out_, folder_;
  platform::Descriptor lock_;  // tells a living draft from an abandoned one
  std::unique_ptr<InBucket> in_bucket_;
};

std::string unique_suffix();  // sixteen hex digits

// Of a file or a folder.
Result<> sync(const std::filesystem::path& path);

// Makes `path` hold all of the pieces or leaves it as it was, even if others write it at the same time.
// The scratch folder must be on the same file system.
Result<> write_whole(const std::filesystem::path& path, std::span<const ByteView> pieces,
                     const std::filesystem::path& scratch);

}  // namespace tidewright::exports
