#include <farheap/csv.hpp>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
using namespace farheap;

int main(int, char** argv) try {
  auto heap = Heap::open("h");
  auto trips = heap.root<DataFrame>("trips");
  std::ifstream file;
  file.exceptions(std::string(argv[1]) == "failbit" ? std::ios::failbit | std::ios::badbit
                                                    : std::ios::badbit);
  file.open("trips.csv");
  const CsvSummary summary = read_csv(trips, file);
  std::cout << summary.rows << " rows\n";
} catch (const std::ios_base::failure& error) {
  std::cout << "a sound stream gave std::ios_base::failure: " << error.what() << "\n";
}
