// Maths with the same bits on every processor (cmake/fixed_maths.cmake). Nothing that a trajectory
// depends on may call std::sin and its like.
#pragma once

#include <numbers>

namespace tidewright::field::maths {

double sin(double x) asm("tidewright_sin");
double cos(double x) asm("tidewright_cos");
double atan2(double y, double x) asm("tidewright_atan2");
double exp(double x) asm("tidewright_exp");
double log(double x) asm("tidewright_log");

constexpr double pi = std::numbers::pi;
constexpr double degree = pi / 180;

}  // namespace tidewright::field::maths
