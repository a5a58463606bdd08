#include "export/draft.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <optional>
#include <random>

#include "export/bucket_store.hpp"
#include "export/exported_store.hpp"
#include "export/parquet_file.hpp"
#include "job/inputs.hpp"
#include "platform/real/objects/buckets.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using platform::Descriptor;
using platform::system_failure;

constexpr std::string_view draft_mark = ".incomplete-", doomed_mark = "-done";

bool is_in_bucket(const fs::path& out) { return platform::is_in_bucket(out.native()); }

// A shell completes a folder's name with a slash.
fs::path plain(const fs::path& out) {
  std::error_code ignored;
  const fs::path absolute = is_in_bucket(out) ? out : fs::absolute(out, ignored);
  return absolute.has_filename() ? absolute : absolute.parent_path();
}

bool is_draft_of(const fs::path& out, std::string_view name) {
  const std::string prefix = out.filename().string().append(draft_mark);
  if (!name.starts_with(prefix)) return false;
  name.remove_prefix(prefix.size());
  if (name.ends_with(doomed_mark)) name.remove_suffix(doomed_mark.size());
  return name.size() == 16 && name.find_first_not_of("0123456789abcdef") == name.npos;
}

// Undoes a publishing that stopped between its two renames. False if the draft still holds the earlier store.
bool put_back_earlier(const fs::path& draft, const fs::path& out) {
  const auto lacks = [&](const char* name) {
    std::error_code ignored;
    return fs::symlink_status(draft / name, ignored).type() == fs::file_type::not_found;
  };
  const bool was_published = lacks("content") && lacks("abandoned");
  return was_published || lacks("earlier") || ::rename((draft / "earlier").c_str(), out.c_str()) == 0;
}

void remove_abandoned_drafts(const fs::path& out, bool only_own) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(out.parent_path(), ignored)) {
    if (!is_draft_of(out, entry.path().filename().string()) || entry.is_symlink(ignored)) continue;
    if (struct stat status{};
        only_own && (::lstat(entry.path().c_str(), &status) != 0 || status.st_uid != ::geteuid()))
      continue;
    const Descriptor lock(::open((entry.path() / "lock").c_str(), O_RDWR | O_CLOEXEC));
    if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
      // Locks do not reach across every shared file system. If its writer lives after all, it must
      // find its content gone, and not publish half of it.
      if (::rename((entry.path() / "content").c_str(), (entry.path() / "abandoned").c_str()) != 0 &&
          errno != ENOENT)
        continue;
      if (put_back_earlier(entry.path(), out)) fs::remove_all(entry.path(), ignored);
    }
  }
}

// A child that renames `from` to `to` once a pipe closes, which it does however this process ends. That does
// nothing if `to` is a store by then. The child heeds no signal but a SIGKILL of its own.
class Understudy {
 public:
  Understudy(const fs::path& from, const fs::path& to) {
    int ends[2];
    if (::pipe2(ends, O_CLOEXEC) != 0) return;
    const Descriptor cue(ends[0]);
    pipe_ = Descriptor(ends[1]);
    sigset_t all, before;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    child_ = ::fork();
    if (child_ == 0) {
      ::close(ends[1]);
      for (char ignored = 0; ::read(ends[0], &ignored, 1) != 0;) {
      }
      ::_exit(::rename(from.c_str(), to.c_str()) == 0 ? 0 : 1);
    }
    if (child_ > 0) ::setpgid(child_, child_);
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }
  Understudy(const Understudy&) = delete;
  ~Understudy() {
    pipe_ = Descriptor();
    if (child_ > 0) ::waitpid(child_, nullptr, 0);
  }

 private:
  Descriptor pipe_;
  pid_t child_ = -1;
};

tl::unexpected<Error> needs_overwrite(const fs::path& out) {
  return bad_input(
      fmt::format("-o {}: it exists; give --overwrite to replace it, or choose another name", out.string()));
}

// Whether what is at `path` is of a kind that an export may replace. An error is never taken for absence.
Result<bool> is_replaceable(const fs::path& path, Format format) {
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  if (type == fs::file_type::not_found) return true;
  const bool is_empty_folder = !error && type == fs::file_type::directory && fs::is_empty(path, error);
  if (error) return failure(fmt::format("cannot examine {}: {}", path.string(), error.message()));
  if (format != Format::zarr) return type == fs::file_type::regular;
  if (type != fs::file_type::directory) return false;
  return is_empty_folder ? true : is_as_exported(path);
}

Result<> check_may_replace(const fs::path& out, const job::Job& job, bool overwrite) {
  if (is_in_bucket(out)) {
    if (plain(out).extension() == ".zarr") return check_bucket_store(plain(out), overwrite);
    // The job may know the same object by another URL.
    const Result<bool> exists = overwrite ? false : platform::Buckets::get().has(plain(out));
    TW_TRY(exists);
    return *exists ? needs_overwrite(out) : Result<>();
  }
  if (overwrite || job::names_all_inputs(job) || !holds_anything(plain(out))) return {};
  return bad_input(
      fmt::format("-o {}: it exists, and may be the job's own input, since a job with values or a physics "
                  "from Python, or "
                  "from before 0.13.0, does not name all that it read; give --overwrite to replace it, or "
                  "choose another name",
                  out.string()));
}

}  // namespace

// Not mkstemp and mkdtemp, whose permissions would keep a shared folder's other users out.
std::string unique_suffix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

bool holds_anything(const fs::path& path) {
  std::error_code ignored;
  return fs::status(path, ignored).type() != fs::file_type::not_found && !fs::is_empty(path, ignored);
}

Result<Format> format_of_destination(const fs::path& out) {
  if (is_in_bucket(out)) TW_TRY(platform::check_bucket_url(out));
  const fs::path path = plain(out);
  const auto refuse = [&](std::string_view why) {
    return bad_input(fmt::format("-o {}: {}", out.string(), why));
  };
  if (path.extension() != ".nc" && path.extension() != ".zarr" && path.extension() != ".parquet") {
    return refuse("the format is not known; end the name with .nc, .zarr or .parquet");
  }
  const Format format = path.extension() == ".nc"     ? Format::netcdf
                        : path.extension() == ".zarr" ? Format::zarr
                                                      : Format::parquet;

  if (format == Format::parquet) TW_TRY(ParquetFile::check_writer());
  if (is_in_bucket(path)) {
    if (path.native().find('/', std::strlen("s3://")) != std::string::npos) return format;
    return refuse("that is only a bucket; add a name, as in s3://BUCKET/run.zarr");
  }

  std::error_code ignored;
  if (!fs::is_directory(path.parent_path(), ignored))
    return refuse("its folder does not exist; make it first");
  if (::access(path.parent_path().c_str(), W_OK) != 0)
    return refuse("its folder is read-only; choose another");
  const Result<bool> replaceable = is_replaceable(path, format);
  TW_TRY(replaceable);
  if (!*replaceable)
    return refuse(
        "it exists and is not an earlier export, or was changed since; remove it, or choose another name");
  return format;
}

Result<> check_is_no_input(const fs::path& out, const job::Job& job) {
  const Result<std::optional<std::string>> input = job::input_at(job, plain(out));
  if (!input)
    return unavailable(fmt::format("-o {}: {}; choose another name", out.string(), input.error().message));
  if (*input) {
    return bad_input(fmt::format("-o {}: that would overwrite the job's own input {}; choose another name",
                                 out.string(), **input));
  }
  return {};
}

Result<Format> format_of_destination(const fs::path& out, const job::Job& job, bool overwrite) {
  TW_TRY(check_is_no_input(out, job));
  Result<Format> format = format_of_destination(out);
  TW_TRY(format);
  TW_TRY(check_may_replace(out, job, overwrite));
  return format;
}

struct Draft::InBucket {
  platform::Version version;  // of a file's name when the export began. No later one is replaced
  std::optional<BucketDraft> store;
  std::set<std::string> completed_uploads;
};

Result<std::unique_ptr<Draft>> Draft::begin(const fs::path& out) {
  const fs::path path = plain(out);
  if (!is_in_bucket(path)) return begin_on_disk(path);
  auto in_bucket = std::make_unique<InBucket>();
  if (path.extension() == ".zarr")
    TW_TRY(BucketDraft::next_of(path).map([&](BucketDraft store) { in_bucket->store = std::move(store); }));
  else
    TW_TRY(platform::Buckets::get().version_of(path).map(
        [&](platform::Version version) { in_bucket->version = std::move(version); }));
  auto draft = in_bucket->store ? std::unique_ptr<Draft>(new Draft(path, {})) : begin_on_disk(path);
  if (draft) (*draft)->in_bucket_ = std::move(in_bucket);
  return draft;
}

Result<std::unique_ptr<Draft>> Draft::begin_on_disk(const fs::path& path) {
  const bool is_uploaded = is_in_bucket(path);
  const fs::path beside = is_uploaded ? fs::absolute(fs::temp_directory_path()) / "tidewright-export" : path;
  remove_abandoned_drafts(beside, is_uploaded);
  const fs::path folder = beside.string().append(draft_mark).append(unique_suffix());
  if (::mkdir(folder.c_str(), is_uploaded ? 0700 : 0777) != 0) return system_failure("make", folder);
  return std::unique_ptr<Draft>(new Draft(path, folder));
}

Draft::Draft(fs::path out, fs::path folder) : out_(std::move(out)), folder_(std::move(folder)) {
  if (folder_.empty()) return;
  lock_ = Descriptor(::open((folder_ / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  ::flock(lock_.get(), LOCK_EX);  // where there are no locks, no draft is taken for abandoned
}

fs::path Draft::content() const {
  return in_bucket_ && in_bucket_->store ? fs::path(in_bucket_->store->content()) : folder_ / "content";
}

Draft::~Draft() {
  if (in_bucket_ && in_bucket_->store) {
    if (const Result<> removed = in_bucket_->store->remove(in_bucket_->completed_uploads); !removed)
      fmt::print(stderr, "tidewright: warning: {} is left for the next export to remove: {}\n",
                 in_bucket_->store->url(), removed.error().message);
  }
  if (folder_.empty() || !put_back_earlier(folder_, out_)) return;  // the next export tries again
  lock_ = Descriptor();
  // Renamed first, so that a node that is still writing into it cannot keep it from being emptied.
  const fs::path doomed = folder_.string().append(doomed_mark);
  std::error_code error;
  fs::rename(folder_, doomed, error);
  fs::remove_all(error ? folder_ : doomed, error);
}

Result<> Draft::upload(bool overwrite) {
  const platform::Version& version = in_bucket_->version;
  const Result<platform::Version> now = platform::Buckets::get().version_of(out_);
  TW_TRY(now);
  if (now->exists && !overwrite) return needs_overwrite(out_);
  // If the earlier file has been removed meanwhile, the name is free.
  const Result<bool> is_written =
      *now == version || !now->exists ? platform::Buckets::get().put_file_if(out_, *now, content()) : false;
  TW_TRY(is_written);
  if (*is_written) return {};
  return failure(
      fmt::format("-o {}: another program has written it meanwhile, and that file is kept; export again, "
                  "with --overwrite to replace it",
                  out_.string()));
}

Result<> Draft::publish(const job::Job& job, bool overwrite) {
  if (in_bucket_ && in_bucket_->store)
    return publish_bucket_store(*in_bucket_->store, overwrite, in_bucket_->completed_uploads);
  if (in_bucket_) return upload(overwrite);
  TW_TRY(format_of_destination(out_));  // something else may have taken the name meanwhile
  TW_TRY(check_may_replace(out_, job, overwrite));
  std::error_code ignored;
  std::optional<Understudy> puts_back;
  // A rename cannot replace a folder, and not every shared file system can exchange two.
  if (fs::is_directory(out_, ignored)) {
    if (::renameat2(AT_FDCWD, content().c_str(), AT_FDCWD, out_.c_str(), RENAME_EXCHANGE) == 0)
      return sync(out_.parent_path());
    puts_back.emplace(folder_ / "earlier", out_);
    if (::rename(out_.c_str(), (folder_ / "earlier").c_str()) != 0) return system_failure("replace", out_);
  }
  if (::rename(content().c_str(), out_.c_str()) != 0) return system_failure("write", out_);
  return sync(out_.parent_path());
}

Result<> sync(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("open", path);
  // EINVAL: the file system has no such thing.
  if (::fsync(file.get()) != 0 && errno != EINVAL) return system_failure("sync", path);
  return {};
}

Result<> write_whole(const fs::path& path, std::span<const ByteView> pieces, const fs::path& scratch) {
  const fs::path temporary = scratch / unique_suffix();
  std::ofstream file(temporary, std::ios::binary);
  for (const ByteView piece : pieces)
    file.write(reinterpret_cast<const char*>(piece.data()), std::ssize(piece));
  file.close();
  Result<> written = file ? sync(temporary) : system_failure("write", path);
  if (written && ::rename(temporary.c_str(), path.c_str()) != 0) written = system_failure("write", path);
  if (!written) ::unlink(temporary.c_str());
  return written;
}

}  // namespace tidewright::exports
