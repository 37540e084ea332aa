#include "scenarios/hot_server/server_meter.hpp"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>

#include "farheap/errors.hpp"
#include "harness/histogram.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::bench {
namespace {

std::string fetch(const std::string& url) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(),
                                                                 curl_easy_cleanup);
  std::string body;
  const curl_write_callback append = [](char* bytes, std::size_t /*one*/, std::size_t count,
                                        void* out) {
    static_cast<std::string*>(out)->append(bytes, count);
    return count;
  };
  curl_easy_setopt(curl.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl.get(), CURLOPT_NOPROXY, "*");
  curl_easy_setopt(curl.get(), CURLOPT_TIMEOUT, 30L);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEDATA, &body);
  if (const CURLcode code = curl_easy_perform(curl.get()); code != CURLE_OK) {
    throw Error("cannot read " + url + ": " + curl_easy_strerror(code));
  }
  return body;
}

/// Interpolates within a bucket, as Prometheus does. Each bucket's count includes those before it.
double quantile_us(const std::vector<double>& buckets, double share) {
  const auto& bounds = server::WorkerCounts::kReadTimeBoundsUs;
  const double rank = share * buckets.back();
  const auto at =
      static_cast<std::size_t>(std::ranges::lower_bound(buckets, rank) - buckets.begin());
  if (rank == 0) return 0;
  if (at == bounds.size()) return bounds.back();
  const double below = at == 0 ? 0 : buckets[at - 1];
  return std::lerp(at == 0 ? 0 : bounds[at - 1], bounds[at],
                   (rank - below) / (buckets[at] - below));
}

}  // namespace

ServerMeter::Counters ServerMeter::scrape() const {
  Counters counters;
  const std::string page = fetch("http://" + port_.address() + "/metrics");
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(page, '\n'))) {
    if (const std::size_t end = line.find("_total{worker="); end != std::string::npos) {
      counters[line.substr(0, end)].push_back(std::stod(line.substr(line.rfind(' '))));
    } else if (line.starts_with("farheap_server_read_seconds_bucket")) {
      counters["farheap_server_read_seconds"].push_back(std::stod(line.substr(line.rfind(' '))));
    }
  }
  return counters;
}

Report ServerMeter::read() {
  Counters counters = scrape();
  const Instant now = Clock::now();
  const auto rates = [&](const std::string& name) {
    std::vector<double> by_worker = counters.at("farheap_server_" + name);
    std::vector<double>& before = last_["farheap_server_" + name];
    before.resize(by_worker.size());
    std::ranges::transform(by_worker, before, by_worker.begin(), [&](double is, double was) {
      return (is - was) / to_seconds(now - last_at_);
    });
    return by_worker;
  };
  const auto sum = [&](const std::string& name) {
    const std::vector<double> by_worker = rates(name);
    return std::reduce(by_worker.begin(), by_worker.end());
  };
  Report report;
  report.set("datagrams_per_s", sum("read_requests"))
      .set("reads_per_s", sum("objects_read"))
      .set("writes_per_s", sum("objects_written"))
      .set("shed_per_s", sum("shed_requests"))
      .set("sleeps_per_s", sum("sleeps"))
      .set("stalled", sum("stalled_seconds"))
      .set("read_p50_us", quantile_us(rates("read_seconds"), 0.5))
      .set("read_p99_us", quantile_us(rates("read_seconds"), 0.99))
      .set("busy_cores", sum("busy_seconds"))
      .set("busy", rates("busy_seconds"));
  last_ = std::move(counters);
  last_at_ = now;
  return report;
}

}  // namespace farheap::bench
