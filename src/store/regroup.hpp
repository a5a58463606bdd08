// Deals the data folders of a stopped cluster to another number of nodes. No chunk is copied or removed.
#pragma once

#include <set>
#include <span>

#include "platform/disk.hpp"
#include "store/paper_files.hpp"

namespace tidewright::store {

// A data folder that no node is using. Each change is durable when it returns.
class IdleFolder {
 public:
  virtual ~IdleFolder() = default;
  virtual std::string name() const = 0;  // for messages
  virtual Result<std::vector<platform::Disk::File>> list() const = 0;
  virtual Result<Bytes> read(const std::string& file) const = 0;
  virtual Result<> append(const std::string& file, ByteView bytes) = 0;
  virtual Result<> remove(const std::string& file) = 0;
  // At one stroke, to a folder of the same kind.
  virtual Result<> give(const std::string& file, IdleFolder& to, const std::string& as) = 0;
};
using IdleFolders = std::span<IdleFolder* const>;

// A deed, or the notes of deletions or of drains.
bool is_paper(const std::string& name);

// Bad input if one holds a job of another cluster. Fails too if no copy of some paper can be read.
Result<> check_papers(IdleFolders folders, ClusterId cluster, Opening opening);

// Those notes of deletions that no later restore outranks, by the deeds in these folders.
Result<Affirmations> without_void(const Affirmations& notes, IdleFolders folders, ClusterId cluster);

// Those of the jobs that have a deed in some folder, and chunks in some. Fails if it cannot tell.
Result<std::set<JobId>> stored_among(const Affirmations& jobs, IdleFolders folders, ClusterId cluster);

// Has a new registry await these. regroup() does so for those that stay.
Result<> list_disks(IdleFolders folders, ClusterId cluster, Opening opening);

// Tells those that stay of every deletion, every drain and every job's end that any folder knows of, so that
// an old copy among them has caught up before its node starts. Then gives them the chunks of those that
// leave. It may be stopped anywhere, and begun again with the folders in any roles.
Result<> regroup(IdleFolders staying, IdleFolders leaving, ClusterId cluster, Opening opening = 0);

}  // namespace tidewright::store
