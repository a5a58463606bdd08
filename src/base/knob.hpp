// A constant that is still being tuned, read once from the environment as TW_<name>.
#pragma once

#include <cstdlib>

#define KNOB(name, value)                                        \
  [] {                                                           \
    static const char* const text = std::getenv("TW_" name);     \
    static const double number = text ? std::atof(text) : value; \
    return number;                                               \
  }()
