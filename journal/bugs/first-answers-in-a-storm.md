# First answers in a storm

To be written.
