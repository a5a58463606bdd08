// Numbers, as people like to read them.
#pragma once

#include <string>

namespace tidewright::cli {

std::string count_text(double count);       // "12.3M"
std::string bytes_text(double bytes);       // "1.5 GiB"
std::string duration_text(double seconds);  // "4.2 s", "3m 07s", "2h 05m"

}  // namespace tidewright::cli
