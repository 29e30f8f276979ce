// The venue as one order-entry session sees it: a state machine without I/O.
#pragma once

#include <functional>
#include <memory>

#include "venue/limits.h"
#include "venue/matcher.h"

namespace lomond {

// If no further order arrives before end_time, `reports` are the next ones, and no other is earlier than end_time.
struct ReportForecast {
  std::vector<Report> reports;
  Timestamp end_time = 0;
};

// In an exchange the session sends orders and a watermark, before which no later order arrives. The venue returns every
// report up to the watermark. The driver calls begin_exchange(), then advance_exchange() until kDone.
// Reports do not depend on how orders and watermarks are batched, on slice boundaries, or on saving and restoring.
class SessionVenue {
 public:
  enum class Step : std::uint8_t {
    kNeedSlice,    // Call provide_slice() for get_slice_index().
    kNeedResults,  // Store the result of each of get_requests() in get_results().
    kDone,
  };

  using ListingSelector = std::function<std::span<const Listing>(std::span<const Listing>)>;

  // first_slice is not later than the slice to which start_time belongs.
  SessionVenue(const VenueLimits& limits, Timestamp start_time, SliceIndex first_slice, SessionAccount account = {});
  SessionVenue(SessionVenue&&) noexcept;
  SessionVenue& operator=(SessionVenue&&) noexcept;
  ~SessionVenue();

  // Copies `orders`. Throws Error, and changes nothing, unless the previous watermark, the arrival times and
  // `watermark` are non-decreasing and no order arrives before start_time.
  void begin_exchange(std::span<const TimedOrder> orders, Timestamp watermark);
  // Applies to each later exchange. At first, none forecasts.
  void set_forecast_limits(ForecastLimits limits);
  // Requires that the previous step has been served. After kDone, it changes nothing.
  Step advance_exchange();
  // Serves the remaining steps in this process. `slices` has indexed images; releasing them is up to the caller.
  void complete_exchange(SliceSource& slices, const ListingSelector& select_listings);
  void run_exchange(std::span<const TimedOrder> orders, Timestamp watermark, SliceSource& slices) {
    begin_exchange(orders, watermark);
    complete_exchange(slices, std::identity());
  }

  // Returns the current slice. Earlier slices are not needed again.
  SliceIndex get_slice_index() const;
  // `listings` is SliceView::listings, and is not used after the call.
  void provide_slice(const SliceInfo& info, std::span<const Listing> listings);
  std::span<MatchRequest> get_requests();
  std::span<MatchResult> get_results();

  // Returns the reports of the finished exchange in canonical order; valid until the next begin_exchange().
  std::span<const Report> get_reports() const;
  // Returns how many of get_reports() precede this order of the exchange, and so depend only on the earlier orders.
  // Requires that the exchange has not reached the end of the tape.
  std::size_t count_reports_before(std::size_t order_index) const;
  // Without further orders, no report is earlier than this. It is later than the watermark: start_time until that has
  // been reached, then at most the current slice's end_time, and kNever after the end of the tape.
  Timestamp get_next_report_time() const;
  // Requires a finished exchange. A forecast changes no later report: each is also returned when it is due.
  void write_forecast(ReportForecast& forecast);

  // Requires that no exchange is in progress. A restored venue asks for its current slice again.
  Bytes save_state() const;
  // Throws Error if `state` is truncated or has another format version.
  static SessionVenue restore_state(ByteSpan state);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lomond
