#include "dataset/grib/scan.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "dataset/buffered.hpp"
#include "dataset/container.hpp"
#include "dataset/grib/octets.hpp"
#include "dataset/parallel.hpp"
#include "field/calendar.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::uint64_t message_bytes_max = 1 * GiB, section_bytes_max = 1 * MiB;
constexpr std::uint64_t end_bytes = 4;
constexpr std::uint64_t file_block_bytes = 512;  // a field has a few hundred bytes of metadata

bool spells(ByteView bytes, std::string_view word) {
  return bytes.size() >= word.size() &&
         std::ranges::equal(bytes.first(word.size()), std::as_bytes(std::span(word)));
}

bool is_head(ByteView bytes) {
  return bytes.size() >= 8 && spells(bytes, "GRIB") && (bytes[7] == std::byte{1} || bytes[7] == std::byte{2});
}

// The step follows its unit, which both editions number alike if it is the minute or the hour.
void take_out_step(Field& field, std::size_t offset, std::size_t size) {
  const std::uint64_t unit = number_in(field.header, offset - 1, 1),
                      count = number_in(field.header, offset, size);
  if (unit > 1 || count > INT32_MAX) return;  // that would be negative
  field.step = static_cast<double>(count) * (unit == 0 ? 60 : 3600);
  put_number(field.header, offset, size, 0);
}

void take_out_member(Field& field, std::size_t offset) {
  constexpr std::uint64_t missing = 255;
  if (number_in(field.header, offset, 1) == missing) return;
  field.member = number_in(field.header, offset, 1);
  put_number(field.header, offset, 1, Field::any_member);
}

using Take = std::function<Result<>(Field)>;

class Scanner {
 public:
  Scanner(platform::Objects& objects, const platform::Object& object, std::uint64_t remote_block_bytes)
      : objects_(objects, file_block_bytes, remote_block_bytes), object_(object) {}

  // Takes the messages from `from` on that begin before `until`. Returns where the next one begins.
  Result<std::uint64_t> run(std::uint64_t from, std::uint64_t until, Take take) {
    start_ = from;
    take_ = std::move(take);
    try {
      while (find_message() && start_ < until) {
        const Bytes head = bytes_at(start_, 16);
        demand(is_head(head), "is of no edition that we know");
        start_ = head[7] == std::byte{1} ? scan_edition_1(head) : scan_edition_2(head);
      }
      return start_;
    } catch (const Error& error) {
      return tl::unexpected(error);
    }
  }

 private:
  static void pass_on(const Result<>& result) {
    if (!result) throw result.error();
  }
  void demand(bool holds, const char* otherwise) const {
    if (!holds) pass_on(damaged(object_.path, fmt::format("the message at byte {} {}", start_, otherwise)));
  }

  Bytes bytes_at(std::uint64_t offset, std::uint64_t size) {
    demand(size <= section_bytes_max, "has an absurd section");
    demand(offset + size <= object_.bytes, "is truncated");
    Bytes bytes(size);
    if (size > 0) pass_on(objects_.read(object_, offset, bytes));
    return bytes;
  }

  bool find_message() {
    for (std::uint64_t skipped = 0; start_ < object_.bytes;) {
      const Bytes window = bytes_at(start_, std::min<std::uint64_t>(object_.bytes - start_, 64));
      const std::size_t starts = window.size() < 64 ? window.size() : 60;
      for (std::size_t i = 0; i < starts; ++i, ++start_) {
        if (spells(ByteView(window).subspan(i), "GRIB")) return true;
        skipped += window[i] != std::byte{0};
        demand(skipped <= filler_bytes_max && !spells(ByteView(window).subspan(i), "7777"),
               "has lost its start");
      }
    }
    return false;
  }

  std::uint64_t checked_end(std::uint64_t length) const {
    demand(length > 16 && length <= message_bytes_max, "has an absurd length");
    return start_ + length;
  }
  void check_end_mark(std::uint64_t end) {
    demand(spells(bytes_at(end - end_bytes, end_bytes), "7777"), "does not end where it says");
  }

  double time_of(std::uint64_t year, ByteView from_month, std::uint64_t second) const {
    const auto part = [&](int i) { return std::to_integer<int>(from_month[i]); };
    const field::Date date{static_cast<int>(year), part(0), part(1),
                           part(2) * 3600.0 + part(3) * 60 + second};
    const std::optional<double> time = seconds_since_1970(date, field::Calendar::proleptic_gregorian);
    demand(time && part(2) <= 24 && part(3) < 60, "has an impossible date");
    return *time;
  }

  std::uint64_t scan_edition_1(const Bytes& head) {
    constexpr std::size_t product = 8, year = product + 12, century = product + 24;
    const auto length_at = [&](std::uint64_t offset) {
      return number_in(bytes_at(start_ + offset, 3), 0, 3);
    };
    const std::uint64_t grid = product + number_in(head, product, 3), flags = number_in(head, product + 7, 1);
    demand(grid >= product + 28, "has too short a section");
    const std::uint64_t bitmap = grid + ((flags & 0x80) != 0 ? length_at(grid) : 0);
    std::uint64_t length = number_in(head, 4, 3);
    // ECMWF gives a length of over 8 MiB in units of 120 bytes, less what its data section then says.
    if (constexpr std::uint64_t large = 0x800000; length >= large)
      if (const std::uint64_t less = length_at(bitmap + ((flags & 0x40) != 0 ? length_at(bitmap) : 0));
          less < 120)
        length = (length - large) * 120 - less + end_bytes;
    const std::uint64_t end = checked_end(length);
    demand(bitmap < length, "has too long a section");

    Field field{{{start_, length}}, bytes_at(start_, bitmap)};
    check_end_mark(end);
    Bytes& header = field.header;
    const std::uint64_t centre = number_in(header, product + 4, 1);  // a map's sphere depends on it
    field.grid_hash = XXH3_64bits_withSeed(header.data() + grid, bitmap - grid, centre);
    field.reference_time =
        time_of((number_in(header, century, 1) * 100 + number_in(header, year, 1) - 100) & 0xffff,
                ByteView(header).subspan(year + 1), 0);
    put_number(header, 4, 3, header.size());
    put_number(header, year, 5, 0x64'01'01'00'00);  // the start of 2000
    put_number(header, century, 1, 20);
    constexpr std::uint64_t at_an_instant = 0, ecmwf = 98, mars_labels = 1;
    if (number_in(header, product + 20, 1) == at_an_instant) take_out_step(field, product + 18, 1);
    if (grid > product + 49 && number_in(header, product + 4, 1) == ecmwf &&
        number_in(header, product + 40, 1) == mars_labels)
      take_out_member(field, product + 49);
    pass_on(take_(std::move(field)));
    return end;
  }

  std::uint64_t scan_edition_2(const Bytes& head) {
    const std::uint64_t end = checked_end(number_in(head, 8, 8));
    std::array<Range, 8> sections{{{start_, 16}}};
    Range last_bitmap;
    std::uint64_t previous = 0;
    for (std::uint64_t at = start_ + 16; at != end - end_bytes;) {
      const Bytes section = bytes_at(at, 6);
      const std::uint64_t length = number_in(section, 0, 4), number = number_in(section, 4, 1);
      const bool in_order = number == previous + 1 || (previous == 1 && number == 3) ||
                            (previous == 7 && number >= 2 && number <= 4);
      demand(in_order && number <= 7 && length >= (number == 1 ? 21 : 5) && at + length <= end - end_bytes,
             "has a section that makes no sense");
      sections[previous = number] = {at, length};
      constexpr std::byte here{0}, as_before{254};
      if (number == 6 && section[5] == here) last_bitmap = sections[6];
      if (number == 6 && section[5] == as_before) sections[6] = last_bitmap;
      at += length;
      if (number == 7) take_field(sections);
    }
    demand(previous == 7, "has no data");
    check_end_mark(end);
    return end;
  }

  void take_field(const std::array<Range, 8>& sections) {
    constexpr std::size_t year = 16 + 12;
    demand(sections[6].bytes > 0, "lacks its bitmap");
    Field field;
    for (std::size_t s = 0; s < sections.size(); ++s) {
      const auto [offset, bytes] = sections[s];
      if (bytes == 0) continue;
      if (field.ranges.empty() || field.ranges.back().offset + field.ranges.back().bytes != offset)
        field.ranges.push_back({offset, 0});
      field.ranges.back().bytes += bytes;
      if (s > 4) continue;
      const Bytes section = bytes_at(offset, bytes);
      if (s == 3) field.grid_hash = XXH3_64bits(section.data(), section.size());
      append(field.header, section);
    }
    field.ranges.back().bytes += end_bytes;  // which read_message() overwrites
    Bytes& header = field.header;
    field.reference_time = time_of(number_in(header, year, 2), ByteView(header).subspan(year + 2),
                                   number_in(header, year + 6, 1));
    put_number(header, 8, 8, header.size());
    put_number(header, year, 7, 0x07d0'01'01'00'00'00);          // the start of 2000
    constexpr std::uint64_t at_an_instant = 0, of_a_member = 1;  // templates of section 4
    const std::size_t product = header.size() - sections[4].bytes;
    const std::uint64_t kind = sections[4].bytes >= 34 ? number_in(header, product + 7, 2) : UINT16_MAX;
    if (kind == at_an_instant || kind == of_a_member) take_out_step(field, product + 18, 4);
    if (kind == of_a_member && sections[4].bytes >= 37) take_out_member(field, product + 35);
    pass_on(take_(std::move(field)));
  }

  Buffered objects_;
  const platform::Object& object_;
  Take take_;
  std::uint64_t start_ = 0;  // of the message
};

// A part of a file, scanned from what looks like its first message.
struct Guess {
  std::uint64_t from = UINT64_MAX, next = 0;
  std::vector<Field> fields;
};

Guess guess_part(platform::Objects& objects, const platform::Object& object, std::uint64_t from,
                 std::uint64_t until, std::uint64_t block_bytes) {
  Guess guess;
  Bytes window;
  for (std::uint64_t step = 1; from < until; from += std::exchange(step, 128 * KiB)) {
    window.resize(std::min(step + 7, object.bytes - from));
    if (!objects.read(object, from, window)) return {};
    for (std::size_t at = 0; at < window.size(); ++at) {
      if (window[at] != std::byte{'G'} || !is_head(ByteView(window).subspan(at))) continue;
      const auto next = Scanner(objects, object, block_bytes).run(from + at, until, [&](Field field) {
        guess.fields.push_back(std::move(field));
        return Result<>();
      });
      return next ? Guess{from + at, *next, std::move(guess.fields)} : Guess{};
    }
  }
  return {};
}

}  // namespace

// Each message says where the next begins, so a server's delay is paid for each. Therefore the parts of a
// remote file are scanned at once. What is found in a part counts only if the part before it leads there.
Result<> scan(platform::Objects& objects, const platform::Object& object, const Take& take,
              const Hints& hints) {
  constexpr std::uint64_t parts_max = 16, hinted_parts_max = 32, small_message_bytes = 32 * KiB;
  Scanner opening(objects, object, 4 * KiB);
  if (!platform::is_url(object.path)) return opening.run(0, object.bytes, take).map([](auto) {});
  const Result<std::uint64_t> first = opening.run(0, 0, take);
  TW_TRY(first);
  Result<std::uint64_t> next = opening.run(*first, *first + 1, take);
  TW_TRY(next);
  const std::uint64_t second = *next, message_bytes = second - *first;
  TW_TRY(next = opening.run(second, second + 1, take));
  if (*next >= object.bytes) return {};

  // If all messages have one size, or with hints, each part begins with one. Otherwise about half of one is
  // read to find the next, by every node that opens the file, and so parts must be longer.
  const bool is_even = *next - second == message_bytes, is_small = message_bytes < small_message_bytes;
  const std::uint64_t begin = *next, rest = object.bytes - begin;
  std::vector<std::uint64_t> starts = hints && !is_even && !is_small ? hints() : std::vector<std::uint64_t>();
  std::erase_if(starts, [&](std::uint64_t start) { return start < begin || start >= object.bytes; });
  if (!starts.empty() && starts.front() != begin) starts.clear();
  const std::uint64_t block_bytes = is_small ? 256 * KiB : 4 * KiB;
  const std::uint64_t parts =
      starts.empty() ? std::clamp<std::uint64_t>(
                           rest / (is_even ? 4 : 16) / std::max(message_bytes, block_bytes), 1, parts_max)
                     : std::clamp<std::uint64_t>(starts.size() / 4, 1, hinted_parts_max);
  const auto start_of = [&](std::uint64_t part) {
    if (part == parts) return object.bytes;
    return starts.empty() ? begin + rest / message_bytes * part / parts * message_bytes
                          : starts[starts.size() * part / parts];
  };
  std::vector<Guess> guesses(parts);
  in_parallel(
      parts, parts,
      [&](std::size_t part) {
        guesses[part] = guess_part(objects, object, start_of(part), start_of(part + 1), block_bytes);
      },
      1);
  for (std::size_t part = 0; part < parts; ++part) {
    if (guesses[part].from != *next) {
      TW_TRY(next = Scanner(objects, object, block_bytes).run(*next, start_of(part + 1), take));
      continue;
    }
    for (Field& field : guesses[part].fields) TW_TRY(take(std::move(field)));
    next = guesses[part].next;
  }
  return {};
}

Result<std::uint64_t> scan_message(platform::Objects& objects, const platform::Object& object,
                                   std::uint64_t offset, const Take& take) {
  return Scanner(objects, object, 4 * KiB).run(offset, offset + 1, take);
}

Result<Bytes> read_message(platform::Objects& objects, const platform::Object& object,
                           const std::vector<Range>& ranges) {
  Bytes message;
  for (const auto [offset, bytes] : ranges) {
    message.resize(message.size() + bytes);
    TW_TRY(objects.read(object, offset, std::span(message).last(bytes)));
  }
  if (message[7] == std::byte{2}) put_number(message, 8, 8, message.size());
  std::ranges::fill(std::span(message).last(end_bytes), std::byte{'7'});
  return message;
}

}  // namespace tidewright::dataset::grib
