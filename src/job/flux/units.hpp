// The units of a flux: a mass or moles, for each area or cell, and for each time or record.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tidewright::job::flux {

// A month and a year are the calendar's. An amount is spread over its record's period.
enum class Per : std::uint8_t { second, month, year, record };

// Whose mass the numbers are. An element is nitrogen, sulfur or the like, which no key converts.
enum class Basis : std::uint8_t { gas, carbon, element };

struct Units {
  struct Size {
    double factor = 1;  // to kg or moles, square metres and `per`
    bool are_moles = false, is_per_square_metre = false;
    Per per = Per::second;
  };

  explicit Units(const std::string& written);
  // The same units, said to be of that substance: "kg C m-2 s-1".
  std::string of(std::string_view name) const;
  // The length of a rate's time, such as 10,800 for "kg 3h-1". That of a month or a year is the usual one.
  double seconds() const;

  std::string given;
  std::string text;            // as given, but without the substance
  std::string substance;       // empty if they name none
  std::optional<Basis> basis;  // likewise
  std::optional<Size> size;    // nothing, if they are no flux
};

}  // namespace tidewright::job::flux
