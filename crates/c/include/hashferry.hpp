// hashferry for C++20: owning types, spans and lambdas over hashferry.h. docs/cpp.md is the guide.
//
// - A failed call throws hf::Error. An exception from a lambda is caught before it reaches the library, and is thrown
//   again from the call that ran the lambda.
// - An array is any contiguous range, such as a std::vector or a std::span.
// - "Collective" means that all ranks make the call, in the same order.
// - get() gives a type's C handle, for the calls that only hashferry.h has.

#ifndef HASHFERRY_HPP
#define HASHFERRY_HPP

#if __cplusplus < 202002L
#error "hashferry.hpp needs C++20 (-std=c++20). With an older standard, use hashferry.h."
#else
#include "hashferry/pairing.hpp"
#include "hashferry/propagator.hpp"
#include "hashferry/shelf.hpp"
#include "hashferry/state.hpp"
#include "hashferry/tape.hpp"
#include "hashferry/world.hpp"
#endif

#endif
