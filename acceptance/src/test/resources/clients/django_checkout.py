"""Sells one event through Django's ORM. Usage: CHECKOUT PORT,PORT,... BUYER_COUNT FIRST_ORDER_COUNT"""
import sys
from concurrent.futures import ThreadPoolExecutor

import django
from django.conf import settings
from django.db import OperationalError, models, transaction

PORTS = sys.argv[2].split(",")
BUYER_COUNT, FIRST_ORDER_COUNT = int(sys.argv[3]), int(sys.argv[4])

DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": "ordo", "OPTIONS": {"application_name": "psql"}}
SITES = {port: {**DATABASE, "PORT": port} for port in PORTS}
settings.configure(DATABASES={"default": {}, **SITES}, USE_TZ=True, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField")
django.setup()


class Event(models.Model):
    price = models.IntegerField()
    capacity = models.IntegerField()
    sold = models.IntegerField()
    updated_at = models.DateTimeField(auto_now=True)

    class Meta:
        app_label = "shop"
        db_table = "event"


class Booking(models.Model):
    event = models.ForeignKey(Event, on_delete=models.PROTECT)
    price = models.IntegerField()

    class Meta:
        app_label = "shop"
        db_table = "booking"


def load_then_update(events):
    event = events.get(pk=1)
    row_count = events.filter(pk=1, sold__lt=models.F("capacity")).update(sold=models.F("sold") + 1)
    return event if row_count else None


def lock_add_save(events):
    event = events.select_for_update().get(pk=1)
    if event.sold >= event.capacity:
        return None
    event.sold += 1
    event.save()
    return event


CHECKOUT = {"load_then_update": load_then_update, "lock_add_save": lock_add_save}[sys.argv[1]]


def sell_ticket(site):
    with transaction.atomic(using=site):
        event = CHECKOUT(Event.objects.using(site))
        if event:
            Booking.objects.using(site).create(event=event, price=event.price)
    return event is not None


def buy_without_retry(site):
    return sum(sell_ticket(site) for _ in range(FIRST_ORDER_COUNT))


def buy_until_sold_out(site):
    sale_count = 0
    while True:
        try:
            if not sell_ticket(site):
                return sale_count
            sale_count += 1
        except OperationalError as error:
            if error.__cause__.pgcode != "40001":
                raise


buyer_sites = [PORTS[index % len(PORTS)] for index in range(BUYER_COUNT)]
with ThreadPoolExecutor(BUYER_COUNT) as pool:
    first_sale_count = sum(pool.map(buy_without_retry, buyer_sites))
    print(f"sale_count={first_sale_count + sum(pool.map(buy_until_sold_out, buyer_sites))}")
