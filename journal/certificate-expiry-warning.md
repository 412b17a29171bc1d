# The expiry warning came late

Found by an independent test of recovery, by a model that had not written the code. A certificate with 10 of 45 days left
had no `certificate_expiry`, although the documents promise it 14 days ahead. The code also required the last sixth of the
validity, and no longer does.

Cost: a certificate that is valid for less than 14 days always has the warning. It is not disabling before the expiry.

Test: `test_expiry_is_reported_14_days_ahead_whatever_the_validity`.
