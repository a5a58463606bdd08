#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <thread>

#include "base/arithmetic.hpp"
#include "platform/real/files.hpp"
#include "platform/real/page_cache.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint64_t write_back_bytes = MiB;
constexpr std::size_t open_files_max = 32;
constexpr auto lock_patience = 2s;  // a node that was killed a moment ago may not have let go yet
constexpr int opening = O_NONBLOCK | O_CLOEXEC;  // another user may have put a pipe in a sticky folder

constexpr std::size_t block_bytes = 4 * KiB, direct_bytes_min = 512 * KiB, direct_piece_bytes = MiB;

// Appends whole blocks past the page cache, which takes a third of the processor time. Returns how many bytes
// that was: none, on a file system that cannot.
Result<std::size_t> append_directly(int file, ByteView bytes, const fs::path& path) {
  struct alignas(block_bytes) Piece {
    std::array<std::byte, direct_piece_bytes> bytes;
  };
  if (::fcntl(file, F_SETFL, O_APPEND | O_NONBLOCK | O_DIRECT) != 0) return 0;
  const auto piece = std::make_unique_for_overwrite<Piece>();
  std::size_t done = 0;
  Result<> outcome;
  while (bytes.size() - done >= block_bytes) {
    const std::size_t size = std::min(bytes.size() - done, direct_piece_bytes) / block_bytes * block_bytes;
    std::memcpy(piece->bytes.data(), &bytes[done], size);
    const ssize_t written = ::write(file, piece->bytes.data(), size);
    if (written < 0 && errno != EINVAL && errno != EINTR) outcome = system_failure("write", path);
    done += std::max<ssize_t>(written, 0);
    if (written != static_cast<ssize_t>(size)) break;
  }
  if (::fcntl(file, F_SETFL, O_APPEND | O_NONBLOCK) != 0) return system_failure("write", path);
  TW_TRY(outcome);
  return done;
}

// `size` is the file's, so far.
Result<> append_all(int file, std::uint64_t size, ByteView bytes, const fs::path& path) {
  if (bytes.size() >= direct_bytes_min) {
    const std::size_t to_next_block = (block_bytes - size % block_bytes) % block_bytes;
    if (!write_all(file, bytes.first(to_next_block))) return system_failure("write", path);
    const Result<std::size_t> done = append_directly(file, bytes.subspan(to_next_block), path);
    TW_TRY(done);
    bytes = bytes.subspan(to_next_block + *done);
  }
  if (!write_all(file, bytes)) return system_failure("write", path);
  return {};
}

// Carries out changes, on one thread.
class Writer {
 public:
  explicit Writer(fs::path folder) : folder_(std::move(folder)) {}

  Result<> append(const std::string& name, ByteView bytes) {
    TW_TRY(make_own(name));
    if (bad_files_.erase(name) > 0 && unshare(folder_ / name)) close(name);
    OpenFile* file = open(name, O_CREAT);
    if (!file) return system_failure("open", folder_ / name);
    file->synced = false;
    file->last_append = ++appends_;
    if (Result<> written = append_all(file->fd.get(), file->size, bytes, folder_ / name); !written) {
      note_failure(name, *file);
      file->size = ::lseek(file->fd.get(), 0, SEEK_END);
      return written;
    }
    file->size += bytes.size();
    // Start the disk now, so that a later sync has little left to wait for. Only whole stretches:
    // the next append would have to wait for a page that is being written.
    const std::uint64_t whole = file->size / write_back_bytes * write_back_bytes;
    if (whole > file->written_back) {
      ::sync_file_range(file->fd.get(), off_t(file->written_back), off_t(whole - file->written_back),
                        SYNC_FILE_RANGE_WRITE);
      file->written_back = whole;
    }
    return {};
  }

  Result<> sync(const std::string& name) {
    if (auto failed = failed_syncs_.extract(name)) return tl::unexpected(std::move(failed.mapped()));
    OpenFile* file = open(name, 0);
    struct stat status {};
    if (!file || ::fdatasync(file->fd.get()) != 0 || ::fstat(file->fd.get(), &status) != 0) {
      if (file) note_failure(name, *file);
      return system_failure("sync", folder_ / name);
    }
    struct stat named {};
    const bool is_there = ::lstat((folder_ / name).c_str(), &named) == 0 && named.st_dev == status.st_dev &&
                          named.st_ino == status.st_ino;
    if (!is_there || std::uint64_t(status.st_size) != file->size) {
      files_.erase(name);
      return failure((folder_ / name).string() + " was removed or changed by another program");
    }
    if (!file->name_synced) TW_TRY(sync_folder(folder_));
    file->name_synced = file->synced = true;
    // Stored data is seldom read soon, and would push the field's files out of the page cache.
    if (file->written_back > 0) {
      ::posix_fadvise(file->fd.get(), 0, off_t(file->written_back), POSIX_FADV_DONTNEED);
    }
    return {};
  }

  Result<> remove(const std::string& name) {
    files_.erase(name);
    closed_sizes_.erase(name);
    failed_syncs_.erase(name);
    bad_files_.erase(name);
    if (::unlink((folder_ / name).c_str()) != 0 && errno != ENOENT) {
      return system_failure("remove", folder_ / name);
    }
    return {};
  }

 private:
  struct OpenFile {
    Descriptor fd;
    std::uint64_t size = 0, written_back = 0, last_append = 0;
    bool synced = false, name_synced = false;
  };

  OpenFile* open(const std::string& name, int flags) {
    if (const auto found = files_.find(name); found != files_.end()) return &found->second;
    if (files_.size() >= open_files_max) close_synced_files();
    if (files_.size() >= open_files_max) close_oldest_file();
    Descriptor fd(::open((folder_ / name).c_str(), O_WRONLY | O_APPEND | O_NOFOLLOW | opening | flags, 0600));
    struct stat status {};
    if (!fd || ::fstat(fd.get(), &status) != 0) return nullptr;
    if (is_foreign(status)) {
      errno = EACCES;
      return nullptr;
    }
    const auto closed = closed_sizes_.extract(name);
    const std::uint64_t size = closed ? closed.mapped() : ::lseek(fd.get(), 0, SEEK_END);
    return &(files_[name] = {.fd = std::move(fd), .size = size});
  }

  // It may end on a bad sector. A small file is then copied to another place before it is appended to again.
  void note_failure(const std::string& name, const OpenFile& file) {
    if (errno != ENOSPC && errno != EDQUOT && file.size <= Disk::unshared_bytes_max / 8)
      bad_files_.insert(name);
  }

  void close_synced_files() {
    std::erase_if(files_, [this](const auto& entry) {
      if (entry.second.synced) closed_sizes_[entry.first] = entry.second.size;
      return entry.second.synced;
    });
  }

  // It is synced first, or the kernel might forget that writing it failed.
  void close_oldest_file() {
    const auto oldest =
        std::ranges::min_element(files_, {}, [](const auto& entry) { return entry.second.last_append; });
    if (::fdatasync(oldest->second.fd.get()) != 0)
      failed_syncs_.try_emplace(oldest->first, system_failure("sync", folder_ / oldest->first).value());
    close(oldest->first);
  }

  void close(const std::string& name) {
    if (const auto file = files_.extract(name)) closed_sizes_[file.key()] = file.mapped().size;
  }

  // A back-up may consist of hard links, and neither cluster must hear of the other's deletions and ends.
  Result<> make_own(const std::string& name) {
    struct stat status {};
    if (::lstat((folder_ / name).c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink < 2 ||
        is_foreign(status) || std::uint64_t(status.st_size) > Disk::unshared_bytes_max)
      return {};
    TW_TRY(unshare(folder_ / name));
    close(name);
    return {};
  }

  fs::path folder_;
  std::map<std::string, OpenFile> files_;
  std::uint64_t appends_ = 0;
  std::set<std::string> bad_files_;
  std::map<std::string, Error> failed_syncs_;  // of files as they were closed; their next sync tells
  std::map<std::string, std::uint64_t> closed_sizes_;
};

Result<Descriptor> open_to_read(const fs::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return system_failure("read", path);
  if (is_foreign(status)) return failure(path.string() + " belongs to another user");
  Descriptor file(::open(path.c_str(), O_RDONLY | opening));
  if (!file) return system_failure("read", path);
  return file;
}

// Returns how much of the room it has filled, which is all unless the file ends. A direct read that the file
// system refuses goes through the page cache.
Result<std::size_t> fill(int file, std::uint64_t offset, std::span<std::byte> room, bool is_direct,
                         const fs::path& path) {
  std::size_t have = 0;
  while (have < room.size()) {
    const ssize_t got = ::pread(file, &room[have], room.size() - have, off_t(offset + have));
    if (got == 0) break;
    if (got > 0) {
      have += got;
    } else if (errno == EINVAL && std::exchange(is_direct, false)) {
      ::fcntl(file, F_SETFL, O_NONBLOCK);
    } else if (errno != EINTR) {
      return system_failure("read", path);
    }
  }
  return have;
}

// Past the page cache, whose pages cost more to get, fill and drop than the bytes do to check. The cache is
// dropped all the same, since some file systems take no notice of O_DIRECT.
Result<> inspect_range(const fs::path& path, std::uint64_t offset, std::size_t size,
                       const std::function<void(ByteView)>& look) {
  const Result<Descriptor> file = open_to_read(path);
  TW_TRY(file);
  const std::size_t before = offset % block_bytes,
                    whole = divide_up(before + size, block_bytes) * block_bytes;
  std::size_t space = whole + block_bytes;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(space);
  void* first = buffer.get();
  const std::span room(static_cast<std::byte*>(std::align(block_bytes, whole, first, space)), whole);

  drop_from_cache(path, offset, size);
  const bool is_direct = ::fcntl(file->get(), F_SETFL, O_NONBLOCK | O_DIRECT) == 0;
  const Result<std::size_t> have = fill(file->get(), offset - before, room, is_direct, path);
  drop_from_cache(path, offset, size);
  TW_TRY(have);
  look(room.first(std::min(*have, before + size)).subspan(std::min(*have, before)));
  return {};
}

Result<Bytes> read_range(const fs::path& path, std::uint64_t offset, std::size_t size) {
  const Result<Descriptor> file = open_to_read(path);
  TW_TRY(file);
  struct stat status {};
  if (::fstat(file->get(), &status) != 0) return system_failure("read", path);
  const std::uint64_t end = status.st_size;
  Bytes bytes(std::min<std::uint64_t>(size, end - std::min(offset, end)));
  const Result<std::size_t> have = fill(file->get(), offset, bytes, false, path);
  TW_TRY(have);
  bytes.resize(*have);
  return bytes;
}

Result<std::vector<Disk::File>> list_files(const fs::path& folder) {
  std::vector<Disk::File> files;
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end; at.increment(error)) {
    if (struct stat status{}; ::lstat(at->path().c_str(), &status) == 0 && is_foreign(status)) continue;
    // A link that leads nowhere, or a file that has just gone, must not hide the others.
    if (struct stat status{}; ::stat(at->path().c_str(), &status) == 0) {
      const std::uint64_t edition =
          status.st_ctim.tv_sec * 1'000'000'000ULL + status.st_ctim.tv_nsec + status.st_ino;
      if (S_ISREG(status.st_mode))
        files.push_back({at->path().filename(), std::uint64_t(status.st_size), edition});
    } else if (std::error_code ignored; errno != ENOENT && !at->is_symlink(ignored)) {
      return system_failure("look at", at->path());
    }
  }
  if (error) return failure("cannot list " + folder.string() + ": " + error.message());
  std::ranges::sort(files, {}, &Disk::File::name);
  return files;
}

class FolderDisk final : public Disk {
 public:
  FolderDisk(EventLoop& loop, const fs::path& folder, FolderLock lock, std::uint64_t spared_bytes,
             std::uint64_t cache_bytes)
      : folder_(folder),
        spared_bytes_(spared_bytes),
        cache_bytes_(cache_bytes),
        lock_(std::move(lock)),
        writer_(folder),
        changes_(make_background(loop)),
        reads_(make_background(loop)) {}

  void list(Done<std::vector<File>> done) override {
    run(*changes_, std::move(done), [this] { return list_files(folder_); });
  }
  void read(const std::string& name, std::uint64_t offset, std::size_t size, Done<Bytes> done) override {
    run(*reads_, std::move(done), [=, this] { return read_range(folder_ / name, offset, size); });
  }
  void uncache(const std::string& name, std::uint64_t offset, std::size_t size) override {
    reads_->run([=, this] { drop_from_cache(folder_ / name, offset, size); }, [] {});
  }
  void inspect(const std::string& name, std::uint64_t offset, std::size_t size,
               std::function<void(ByteView)> look, Done<> done) override {
    run(*reads_, std::move(done), [=, this] { return inspect_range(folder_ / name, offset, size, look); });
  }
  void append(const std::string& name, SharedView bytes, Done<> done) override {
    run(*changes_, std::move(done), [=, this] { return writer_.append(name, bytes.view()); });
  }
  void sync(const std::string& name, Done<> done) override {
    run(*changes_, std::move(done), [=, this] { return writer_.sync(name); });
  }
  void remove(const std::string& name, Done<> done) override {
    run(*changes_, std::move(done), [=, this] { return writer_.remove(name); });
  }
  std::uint64_t free_bytes() const override {
    const std::uint64_t bytes = all_free_bytes();
    return bytes - std::min(bytes, spared_bytes_);
  }
  std::uint64_t all_free_bytes() const override {
    struct statvfs status {};
    return ::fstatvfs(lock_.folder.get(), &status) == 0 ? status.f_bavail * status.f_frsize : 0;
  }
  Volume volume() const override {
    struct stat folder {};
    struct statvfs space {};
    if (::fstat(lock_.folder.get(), &folder) != 0 ||
        (cache_bytes_ > 0 && ::fstatvfs(lock_.folder.get(), &space) != 0))
      return {};
    return {folder.st_dev,
            std::min<std::uint64_t>(cache_bytes_, (space.f_blocks - space.f_bfree) * space.f_frsize)};
  }

 private:
  // What has been put at its path may be a backup, or another node's.
  Result<> check_not_replaced() const {
    struct stat named {
    }, locked{};
    if (::stat(folder_.c_str(), &named) != 0 || ::fstat(lock_.folder.get(), &locked) != 0 ||
        (named.st_dev == locked.st_dev && named.st_ino == locked.st_ino))
      return {};
    return failure(folder_.string() + " is not the folder that the node started on; restart the node");
  }

  template <class T, class Work>
  void run(Background& thread, Done<T> done, Work work) {
    auto result = std::make_shared<Result<T>>();
    thread.run([this, result, work = std::move(work)] { *result = check_not_replaced().and_then(work); },
               [result, done = std::move(done)] { done(std::move(*result)); });
  }

  fs::path folder_;
  std::uint64_t spared_bytes_, cache_bytes_;
  FolderLock lock_;
  Writer writer_;
  std::unique_ptr<Background> changes_, reads_;
};

}  // namespace

// On these a folder's lock binds only its own machine, and a file's binds all. One that cannot lock files, or
// has no room for another, is used without. After any other error another machine may well have the lock.
Result<Descriptor> lock_against_other_machines(const fs::path& folder) {
  constexpr std::array<std::uint32_t, 7> shared_kinds{0x6969 /* NFS */,
                                                      0xff534d42 /* CIFS */,
                                                      0xfe534d42 /* SMB */,
                                                      0x65735546 /* FUSE */,
                                                      0x0bd00bd0 /* Lustre */,
                                                      0x47504653 /* GPFS */,
                                                      0x19830326 /* BeeGFS */};
  const auto on_this_machine = lock_folder(folder, lock_patience);  // before anything in it is touched
  TW_TRY(on_this_machine);
  struct statfs status {};
  const auto cannot_tell = [&](std::string_view action, const fs::path& path) {
    return unavailable(system_failure(action, path).value().message + "; another machine may be using " +
                       folder.string());
  };
  if (::statfs(folder.c_str(), &status) != 0 && errno != ENOSYS) return cannot_tell("examine", folder);
  if (std::ranges::count(shared_kinds, std::uint32_t(status.f_type)) == 0) return Descriptor(-1);
  const fs::path path = folder / "lock";
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file && errno != ENOSPC && errno != EDQUOT && errno != EROFS) return cannot_tell("open", path);
  struct flock lock {};
  lock.l_type = F_WRLCK;
  const auto deadline = std::chrono::steady_clock::now() + lock_patience;
  while (file && ::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno == ENOLCK || errno == ENOSYS || errno == EOPNOTSUPP || errno == EINVAL) break;
    if (errno != EAGAIN && errno != EACCES && errno != EINTR) return cannot_tell("lock", path);
    if (std::chrono::steady_clock::now() > deadline) {
      return unavailable("another machine is using " + folder.string() + "; if that has crashed, remove " +
                         path.string());
    }
    std::this_thread::sleep_for(20ms);
  }
  return file;
}

Result<std::unique_ptr<Disk>> make_disk(EventLoop& loop, const fs::path& folder, std::uint64_t spared_bytes,
                                        std::uint64_t cache_bytes) {
  auto lock = lock_folder(folder, lock_patience);
  TW_TRY(lock);
  return std::make_unique<FolderDisk>(loop, folder, std::move(*lock), spared_bytes, cache_bytes);
}

}  // namespace tidewright::platform
