#include "physics/calls/complaint.hpp"

#include <fmt/format.h>

namespace tidewright::physics {

std::string describe_exception() {
  try {
    throw;
  } catch (const Complaint::Misuse& misuse) {
    return misuse.what;
  } catch (const std::bad_alloc&) {
    return std::string(ran_out_of_memory);
  } catch (const std::exception& thrown) {
    return fmt::format("threw an exception: {:.500}", thrown.what());
  } catch (const char* thrown) {
    return fmt::format("threw an exception: {:.500}", thrown ? thrown : "");
  } catch (const std::string& thrown) {
    return fmt::format("threw an exception: {:.500}", thrown);
  } catch (...) {
    return "threw an exception";
  }
}

std::string quotable(std::string_view text, std::size_t bytes_max) {
  constexpr std::string_view gap = " [...] ";
  std::string kept(text.substr(0, bytes_max));
  if (text.size() > bytes_max) {
    const auto is_within_a_letter = [&](std::size_t i) { return (text[i] & 0xc0) == 0x80; };  // of UTF-8
    std::size_t head = (bytes_max - gap.size()) / 2, tail = text.size() - head;
    while (head > 0 && is_within_a_letter(head)) --head;
    while (tail < text.size() && is_within_a_letter(tail)) ++tail;
    kept = fmt::format("{}{}{}", text.substr(0, head), gap, text.substr(tail));
  }
  std::ranges::replace_if(
      kept, [](unsigned char c) { return (c < ' ' && c != '\n' && c != '\t') || c == 0x7f; }, '?');
  return kept;
}

}  // namespace tidewright::physics
