#include "store/scan.hpp"

#include "store/log.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t piece_bytes = MiB;
// A read that fails is tried again in smaller pieces, down to this, which is then passed over.
constexpr std::size_t piece_bytes_min = 4 * KiB;

class Scan : public std::enable_shared_from_this<Scan> {
 public:
  Scan(platform::Disk& disk, std::string name, std::uint64_t size, std::function<void(Findings)> done)
      : disk_(disk), name_(std::move(name)), size_(size), done_(std::move(done)) {}

  void read(std::size_t bytes) {
    const std::uint64_t from = offset_ + buffer_.size();
    if (from >= size_) {
      parse(true);
      return done_(std::move(findings_));
    }
    bytes = std::min<std::uint64_t>(bytes, size_ - from);
    disk_.read(name_, from, bytes, [self = shared_from_this(), bytes](Result<Bytes> piece) {
      piece ? self->take(*piece, bytes) : self->stumble(bytes);
    });
  }

 private:
  void take(const Bytes& piece, std::size_t asked) {
    append(buffer_, piece);
    if (piece.size() < asked) size_ = offset_ + buffer_.size();
    skip_bytes_ = piece_bytes_min;
    parse(false);
    read(std::min(2 * asked, piece_bytes));
  }

  void stumble(std::size_t asked) {
    if (asked > piece_bytes_min) return read(std::max(asked / 16, piece_bytes_min));
    parse(true);
    // Strides grow, so that a file that cannot be read at all is soon done with.
    const std::uint64_t skipped = std::min(skip_bytes_, size_ - offset_);
    skip_bytes_ *= 2;
    offset_ += skipped;
    findings_.damaged_bytes += skipped;
    findings_.unreadable = true;
    read(piece_bytes_min);
  }

  // Consumes the buffer, as far as it can be judged before more is read.
  void parse(bool no_more) {
    std::size_t at = 0;
    while (at < buffer_.size()) {
      const ByteView rest = ByteView(buffer_).subspan(at);
      const std::optional<ChunkHeader> header = read_header(rest);
      if (!no_more && rest.size() < (header ? header->bytes : sizeof(ChunkHeader))) break;

      if (header && header->bytes <= rest.size() && check_chunk(rest.first(header->bytes))) {
        findings_.unmarked.emplace_back(header->key,
                                        Entry::of(rest.first(header->bytes), {name_, offset_ + at}));
        at += header->bytes;
      } else if (is_mark(rest, offset_ + at)) {
        std::ranges::move(findings_.unmarked, std::back_inserter(findings_.synced));
        findings_.unmarked.clear();
        at += sizeof(Mark);
      } else {
        // Headers and marks begin with the same letter.
        static_assert((ChunkHeader::signature & 0xff) == 'T' && (Mark::signature & 0xff) == 'T');
        const auto skipped = std::find(rest.begin() + 1, rest.end(), std::byte{'T'}) - rest.begin();
        findings_.damaged_bytes += skipped;
        at += skipped;
      }
    }
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(at));
    offset_ += at;
  }

  static bool is_mark(ByteView bytes, std::uint64_t offset) {
    if (bytes.size() < sizeof(Mark)) return false;
    const auto mark = load<Mark>(bytes.data());
    return mark.magic == Mark::signature && mark.offset == offset;
  }

  platform::Disk& disk_;
  std::string name_;
  std::uint64_t size_;
  std::function<void(Findings)> done_;
  std::uint64_t offset_ = 0;  // of the buffer
  Bytes buffer_;
  std::uint64_t skip_bytes_ = piece_bytes_min;
  Findings findings_;
};

}  // namespace

void scan_log(platform::Disk& disk, const std::string& name, std::uint64_t size,
              std::function<void(Findings)> done) {
  auto scan = std::make_shared<Scan>(disk, name, size, std::move(done));
  // The file may be a copy that someone has just put back, which its marks cannot speak for.
  // The first sync of such a file may fail for that very reason.
  disk.sync(name, [scan, &disk, name](const Result<>& synced) {
    if (synced) return scan->read(piece_bytes);
    disk.sync(name, [scan](const Result<>&) { scan->read(piece_bytes); });
  });
}

}  // namespace tidewright::store
