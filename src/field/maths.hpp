// Maths with the same bits on every processor (cmake/fixed_maths.cmake). Nothing that a trajectory
// depends on may call std::sin and its like.
#pragma once

#include <numbers>

namespace tidewright::field::maths {

double acos(double x) asm("tidewright_acos");
double acosh(double x) asm("tidewright_acosh");
double asin(double x) asm("tidewright_asin");
double asinh(double x) asm("tidewright_asinh");
double atan(double x) asm("tidewright_atan");
double atanh(double x) asm("tidewright_atanh");
double cbrt(double x) asm("tidewright_cbrt");
double cos(double x) asm("tidewright_cos");
double cosh(double x) asm("tidewright_cosh");
double erf(double x) asm("tidewright_erf");
double erfc(double x) asm("tidewright_erfc");
double exp(double x) asm("tidewright_exp");
double exp2(double x) asm("tidewright_exp2");
double expm1(double x) asm("tidewright_expm1");
double log(double x) asm("tidewright_log");
double log10(double x) asm("tidewright_log10");
double log1p(double x) asm("tidewright_log1p");
double log2(double x) asm("tidewright_log2");
double sin(double x) asm("tidewright_sin");
double sinh(double x) asm("tidewright_sinh");
double tan(double x) asm("tidewright_tan");
double tanh(double x) asm("tidewright_tanh");
double tgamma(double x) asm("tidewright_tgamma");
double atan2(double y, double x) asm("tidewright_atan2");
double hypot(double x, double y) asm("tidewright_hypot");
double lgamma_r(double x, int* sign) asm("tidewright_lgamma_r");
double pow(double x, double y) asm("tidewright_pow");

constexpr double pi = std::numbers::pi;
constexpr double degree = pi / 180;

}  // namespace tidewright::field::maths
