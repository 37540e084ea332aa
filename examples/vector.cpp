// A Vector: appending, algorithms, and spans for tight loops.
// Prints: 25000 trips are long, and all cost 124949750 cents
#include <algorithm>
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <span>

struct Trip {
  std::uint32_t metres = 0;
  std::uint32_t cents = 0;
};

int main() {
  auto heap = farheap::Heap::open("trips");
  auto trips = heap.root<farheap::Vector<Trip>>("trips");
  trips.clear();
  for (std::uint32_t i = 0; i < 100'000; ++i) trips.push_back({i * 7919 % 20'000, 250});

  // An element is no reference: `load` reads a field, and `update` changes one.
  trips[0].update([](Trip& trip) { trip.cents = 0; });
  // Iterators only read, except inside rearrange(), which a crash cannot leave half done.
  trips.rearrange([](auto all) { std::reverse(all.begin(), all.begin() + 1000); });
  trips.sort([](Trip a, Trip b) { return a.metres < b.metres; });
  std::cout << "the median trip is " << trips[trips.size() / 2].load(&Trip::metres) << " m\n";

  trips.update_chunks([](std::span<Trip> run) {
    for (Trip& trip : run) trip.cents += trip.metres / 10;
  });
  std::uint64_t cents = 0;
  trips.for_each_chunk([&](std::span<const Trip> run) {
    for (const Trip& trip : run) cents += trip.cents;
  });

  // scan() is the fastest pass, and does not push other data out of local memory.
  const auto far =
      std::ranges::count_if(trips.scan(), [](Trip trip) { return trip.metres >= 15'000; });
  std::cout << far << " trips are long, and all cost " << cents << " cents\n";
  heap.close();
}
